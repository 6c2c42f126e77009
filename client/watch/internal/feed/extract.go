package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/internal/store/archive/excerpt"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// With its proof an entry takes as many bytes as provenCost do in the log. Up to fewEntries, that hardly matters.
const provenCost, fewEntries = 3, 8192

var errAwaited = errors.New("the replicas and mirrors have yet to give all of the past, and no event is reported or lost meanwhile")

// An Interest says which of a base's entries a reader needs: those that name a holder, and others' at the numbers that it watches.
type Interest struct {
	Holder entry.HolderID
	// Follow returns a function that is shown each entry which names the holder, in order, but for changes to records. It returns the numbers watched after it.
	Follow func() func(Entry) filter.Numbers
	// First and End bound the entries in which others' valid changes matter.
	First, End uint64
	// Assignments asks for the chunks of the import with the holder's assignments, which name nobody.
	Assignments bool
}

// A Basis says on whose word one holder's part of an extract is complete.
type Basis struct {
	trust.SignedBase
	// Named is how many entries the base counts for the holder.
	Named uint64
	// Unproven, Assignments and Junk are where only a replica or two mirrors say that nothing is left out. Junk counts the malformed
	// entries in epochs of older rules: one may be a change that only later rules know, which a watch shows.
	Unproven    []Stretch
	Assignments bool
	Junk        uint64
}

// An extract stands in for the first entries of the log. It has all that some holders' filters could take of them.
type extract struct {
	size uint64
	*shelf
}

// read is Feed.Read, for a first entry that the extract has.
func (x *extract) read(sieve filter.Sieve, first, end uint64) (kept []Entry, next uint64, _ error) {
	next, sieve = min(end, x.size), sieve.Clone()
	describer, size := sieve.Describer(), 0
	for i, _ := x.find(first); i < x.sorted && x.places[i].index < next; i++ {
		if size >= mostKept {
			return kept, x.places[i].index, nil
		}
		e, err := x.get(i)
		if err != nil {
			return nil, first, err
		}
		if about := describer.Describe(e.Bytes); sieve.Keeps(&about) {
			kept, size = append(kept, e), size+len(e.Bytes)
		}
	}
	return kept, next, nil
}

func (f *Feed) dropExtract() {
	if f.extract != nil {
		f.extract.close()
		f.extract = nil
	}
}

// Abridge has a new feed take the first entries of the log from the count and the carry of a base, and the replicas' or mirrors' indexes.
// It tries those that Vouched returned, and returns a Basis for each interest. If it fails, the feed reads the whole log.
func (f *Feed) Abridge(ctx context.Context, vouched []trust.SignedBase, interests []Interest) (_ []Basis, failures error) {
	head := f.required
	for _, signed := range vouched {
		b, err := f.openBase(ctx, signed, head)
		if err == nil {
			x := f.newExtractor(b, head.Number, f.config.Client.Dir(), sourcesOf(tidy(f.config.Client.Replicas()), f.Mirrors()))
			var found []Basis
			if found, err = x.extract(ctx, interests); err == nil {
				f.extract = &extract{b.Tree.Size, x.shelf}
				return found, nil
			}
			x.shelf.close()
		}
		failures = errors.Join(failures, fmt.Errorf("the base of %d entries: %w", signed.Size, err))
		if b != nil && !errors.Is(err, errUnsupplied) || ctx.Err() != nil { // An older base would need the same of the replicas.
			break
		}
	}
	return nil, failures
}

// An extractor gathers an extract from one base.
type extractor struct {
	feed    *Feed
	base    *base
	indexes *indexes
	shelf   *shelf
	named   map[entry.HolderID]*naming
	// verdicts are the carry's, on the shelf's entries.
	verdicts map[uint64]*verdict.Verdict
	junk     uint64
	// unchecked are the searches that no count has shown to be complete.
	unchecked []*search
}

func (f *Feed) newExtractor(b *base, head checkpoint.Number, dir string, sources []source) *extractor {
	return &extractor{
		feed: f, base: b, named: map[entry.HolderID]*naming{}, verdicts: map[uint64]*verdict.Verdict{},
		shelf:   &shelf{dir: dir, carried: map[uint64][]sig.PublicKey{}},
		indexes: indexes{http: f.reader.http, tree: b.Tree, least: head, waiting: func() { f.WarnIfBlind(errAwaited) }}.at(sources...),
	}
}

// A naming is the entries that name a holder.
type naming struct {
	// counted is how many the base counts. Of those, given have come.
	counted, given uint64
	// notable are all but the changes to records, which move no numbers.
	notable []uint64
}

func (x *extractor) extract(ctx context.Context, interests []Interest) (found []Basis, err error) {
	var filters []*filter.Filter
	var counted uint64
	for _, in := range interests {
		basis := Basis{SignedBase: x.base.signed}
		if row := x.base.counts.Find(in.Holder); row != nil { // Every change that names any other holder has a verdict.
			basis.Named = row.Entries
		}
		found, filters, counted = append(found, basis), append(filters, &filter.Filter{Holder: in.Holder}), counted+basis.Named
		x.named[in.Holder] = &naming{counted: basis.Named}
	}
	if x.isTooMany(counted) {
		return nil, errTooMany
	}
	if err := x.takeNamed(ctx); err != nil {
		return nil, err
	}
	if err := x.takeCarried(ctx, filter.NewSieve(filters...)); err != nil {
		return nil, err
	}
	if x.junk == 0 {
		x.unchecked = nil
	}
	var unnamed []excerpt.Want
	for i, in := range interests {
		stretches, err := x.unnamed(ctx, in, &found[i])
		if err != nil {
			return nil, err
		}
		for _, s := range stretches {
			unnamed = append(unnamed, excerpt.Want{Subject: history.Subject{Range: s.Numbers}, Span: excerpt.Span{First: s.First, End: s.End}})
		}
	}
	if err := x.gather(ctx, unnamed, x.keep); err != nil {
		return nil, err
	}
	return found, x.checkMirrors(ctx)
}

// checkMirrors has another source search again wherever only a mirror has, since one of those may be the intruder's.
func (x *extractor) checkMirrors(ctx context.Context) error {
	for _, s := range x.unchecked {
		for from := range s.gave {
			if !from.isMirror {
				continue
			}
			if err := x.walk(ctx, s.again(from, x.isNew, x.keep), from); err != nil {
				return fmt.Errorf("checking that %s left nothing out: %w", from.url, err)
			}
		}
	}
	return nil
}

// walk searches at all but some sources. It then sorts the shelf, since the next search may bring the same entry again, which must not count twice.
func (x *extractor) walk(ctx context.Context, s *search, passedOver ...source) error {
	defer x.shelf.sort()
	if len(passedOver) == 0 {
		return x.indexes.walk(ctx, s)
	}
	return x.indexes.at(without(x.indexes.sources, passedOver...)...).walk(ctx, s)
}

func (x *extractor) gather(ctx context.Context, wants []excerpt.Want, keep func(Entry) error) error {
	for some := range slices.Chunk(slices.DeleteFunc(wants, excerpt.Want.IsEmpty), excerpt.MaxWants) {
		s := newSearch(x.base.Tree.Size, some, keep)
		x.unchecked = append(x.unchecked, s)
		if err := x.walk(ctx, s); err != nil {
			return err
		}
	}
	return nil
}

func (x *extractor) isTooMany(entries uint64) bool {
	return entries > max(fewEntries, min(x.base.Tree.Size/provenCost, mostShelved))
}

// isNew is false for an entry that was given up. A follower may still have one, and it is no part of the log.
func (x *extractor) isNew(e Entry) bool { return !x.shelf.has(e.Index) && !x.feed.isLost(e.Index) }

func (x *extractor) keep(e Entry) error {
	switch {
	case !x.isNew(e):
		return nil
	case x.isTooMany(uint64(len(x.shelf.places))):
		return errTooMany
	}
	return x.shelf.put(e)
}

// keepNamed also counts it. An index has more than the base counts, and none of those may stand in for one that is left out.
func (x *extractor) keepNamed(e Entry) error {
	if !x.isNew(e) {
		return nil
	}
	for _, holder := range bases.Names(e.Bytes, x.versionAt(e.Index)) {
		if n := x.named[holder]; n != nil {
			if code := entry.CodeOf(e.Bytes); code < entry.CodeCreateRecord || code > entry.CodeDeleteRecord {
				n.notable = append(n.notable, e.Index)
			}
			n.given++
		}
	}
	return x.keep(e)
}

// eachNotable shows visit a holder's notable entries, in order.
func (x *extractor) eachNotable(holder entry.HolderID, visit func(Entry)) error {
	slices.Sort(x.named[holder].notable)
	for _, index := range x.named[holder].notable {
		i, _ := x.shelf.find(index)
		e, err := x.shelf.get(i)
		if err != nil {
			return err
		}
		visit(e)
	}
	return nil
}

func (x *extractor) versionAt(index uint64) uint64 {
	return signers.EpochAt(x.feed.Chain(), index).Effect().Version
}

// takeNamed fails unless the sources give as many distinct entries as the base counts for each holder.
func (x *extractor) takeNamed(ctx context.Context) (failures error) {
	var wants []excerpt.Want
	for holder, n := range x.named {
		if n.given < n.counted || x.mayHaveJunk() { // An index may have entries that are not counted.
			wants = append(wants, excerpt.Want{Subject: history.Subject{Holder: holder}, Span: excerpt.Span{First: 1, End: x.base.Tree.Size}})
		}
	}
	var refused error
	failures = x.gather(ctx, wants, func(e Entry) error { refused = x.keepNamed(e); return refused })
	for _, s := range x.unchecked {
		failures = errors.Join(failures, x.complete(ctx, s, nil, func() bool { return refused == nil && x.isShort() }))
	}
	for holder, n := range x.named {
		if refused == nil && n.given != n.counted && n.counted > 0 { // a holder that does not exist has no count
			return errors.Join(fmt.Errorf("the trustees count %d entries that name holder %s, and the replicas and mirrors gave %d", n.counted, holder.Short(), n.given), failures)
		}
	}
	return refused
}

func (x *extractor) isShort() bool {
	for _, n := range x.named {
		if n.given < n.counted {
			return true
		}
	}
	return false
}

// complete has others search what each source gave, and yet others what those gave, for as long as goesOn.
// A source that is shown to have left an entry out is asked no more.
func (x *extractor) complete(ctx context.Context, s *search, suspects []source, goesOn func() bool) (failures error) {
	for from := range s.gave {
		if !goesOn() {
			break
		}
		again, had, suspects := s.again(from, x.isNew, s.take), len(x.shelf.places), append(slices.Clip(suspects), from)
		failures = errors.Join(failures, x.walk(ctx, again, suspects...), x.complete(ctx, again, suspects, goesOn))
		if len(x.shelf.places) > had {
			x.indexes.sources = without(x.indexes.sources, from)
		}
	}
	return failures
}

// mayHaveJunk reports whether the base has an epoch whose rules lack an operation.
func (x *extractor) mayHaveJunk() bool { return x.versionAt(0) < rules.Version }

// takeCarried adds each change with a verdict that names a holder, or touches numbers that any entry would give to one or take from it.
func (x *extractor) takeCarried(ctx context.Context, sieve filter.Sieve) error {
	describer := sieve.Describer()
	keeps := func(logged []byte) bool {
		about := describer.Describe(logged)
		return sieve.Keeps(&about)
	}
	for holder := range x.named {
		if err := x.eachNotable(holder, func(e Entry) { keeps(e.Bytes) }); err != nil { // which widens the sieve
			return err
		}
	}
	defer x.shelf.sort()
	_, err := x.base.ReadCarry(ctx, x.base.mirrors.piece, func(it *bases.Item) error {
		switch {
		case it.Verdict == nil || x.feed.isLost(it.Index):
		case x.shelf.has(it.Index):
			x.verdicts[it.Index] = it.Verdict
		case it.Change == nil && x.versionAt(it.Index) < rules.Version:
			x.junk++
		case it.Change != nil:
			if logged := it.Change.Bytes(); keeps(logged) {
				x.verdicts[it.Index] = it.Verdict
				return x.keepNamed(Entry{Index: it.Index, Bytes: logged, carried: true, signers: it.Signers})
			}
		}
		return nil
	})
	return err
}

// unnamed returns where to look for what no count covers, and says so in basis.
func (x *extractor) unnamed(ctx context.Context, in Interest, basis *Basis) ([]Stretch, error) {
	t, follow := tenure{holder: in.Holder}, in.Follow()
	if err := x.eachNotable(in.Holder, func(e Entry) { t.take(e, x.verdicts[e.Index], follow(e)) }); err != nil {
		return nil, err
	}
	basis.Unproven, basis.Junk = t.stretches(in.First, min(in.End, x.base.Tree.Size)), x.junk
	stretches := slices.Clone(basis.Unproven)
	t.imported = slices.DeleteFunc(t.imported, func(r number.Range) bool { return r.Family == number.ASN })
	if basis.Assignments = in.Assignments && len(t.imported) > 0; basis.Assignments {
		end, err := x.afterImport(ctx, t.lastImport)
		if err != nil {
			return nil, err
		}
		for _, r := range t.imported {
			stretches = append(stretches, Stretch{r, 1, end})
		}
	}
	return stretches, nil
}

// afterImport returns an entry past the import that has this chunk, so that a search of that need not cross the whole log.
func (x *extractor) afterImport(ctx context.Context, chunk uint64) (uint64, error) {
	for index := 2 * chunk; index < x.base.Tree.Size && !x.feed.isLost(index); index *= 2 {
		logged, err := x.feed.config.Client.Entry(ctx, index)
		if err != nil || entry.TypeOf(logged.Entry) != entry.TypeImport {
			return index, err
		}
	}
	return x.base.Tree.Size, nil
}
