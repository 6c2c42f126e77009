package feed

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

const (
	// mostExtracted bounds an extract's memory. Each entry counts entryOverhead besides its bytes.
	mostExtracted, entryOverhead = 256 << 20, 160
	// With its proof an entry takes as many bytes as provenCost do in the log. Up to fewEntries, that hardly matters.
	provenCost, fewEntries = 12, 8192
)

var errTooMany = errors.New("so many entries concern the holders that the log itself is the better way to them")

// An Interest says which of a base's entries a reader needs: those that name a holder, and others' at the numbers that it watches.
type Interest struct {
	Holder entry.HolderID
	// Follow returns a function that is shown each entry which names the holder, in order, and returns the numbers watched after it.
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
	// Unproven, Assignments and Junk are where only the replicas say that nothing is left out. Junk counts the malformed
	// entries in epochs of older rules: one may be a change that only later rules know, which a watch shows.
	Unproven    []Stretch
	Assignments bool
	Junk        uint64
}

// An extract stands in for the first entries of the log. It has all that some holders' filters could take of them.
type extract struct {
	size    uint64
	entries []Entry
}

// read is Feed.Read, for a first entry that the extract has.
func (x *extract) read(sieve filter.Sieve, first, end uint64) (kept []Entry, next uint64) {
	next, sieve = min(end, x.size), sieve.Clone()
	from, _ := slices.BinarySearchFunc(x.entries, Entry{Index: first}, Entry.compare)
	to, _ := slices.BinarySearchFunc(x.entries, Entry{Index: next}, Entry.compare)
	describer := sieve.Describer()
	for _, e := range x.entries[from:to] {
		if about := describer.Describe(e.Bytes); sieve.Keeps(&about) {
			kept = append(kept, e)
		}
	}
	return kept, next
}

// Abridge has a new feed take the first entries of the log from the count and the carry of a base, and the replicas' indexes.
// It tries those that Vouched returned, and returns a Basis for each interest. If it fails, the feed reads the whole log.
func (f *Feed) Abridge(ctx context.Context, vouched []trust.SignedBase, interests []Interest) (_ []Basis, failures error) {
	head := f.required
	for _, signed := range vouched {
		b, err := f.openBase(ctx, signed, head)
		if err == nil {
			x := &extractor{feed: f, base: b, entries: map[uint64]Entry{}, verdicts: map[uint64]*verdict.Verdict{}}
			x.indexes = indexes{http: f.reader.http, edge: &b.edge, least: head.Number}.at(tidy(f.config.Client.Replicas())...)
			var found []Basis
			if found, err = x.extract(ctx, interests); err == nil {
				f.extract = &extract{b.Tree.Size, slices.SortedFunc(maps.Values(x.entries), Entry.compare)}
				return found, nil
			}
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
	entries map[uint64]Entry
	bytes   int
	// verdicts are the carry's, on those entries.
	verdicts map[uint64]*verdict.Verdict
	junk     uint64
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
	}
	if x.isTooMuch(counted, counted*2*entryOverhead) {
		return nil, errTooMany
	}
	for i, in := range interests {
		if err := x.takeNamed(ctx, in.Holder, found[i].Named); err != nil {
			return nil, err
		}
	}
	if err := x.takeCarried(ctx, filter.NewSieve(filters...)); err != nil {
		return nil, err
	}
	named := map[entry.HolderID][]Entry{}
	for _, e := range slices.SortedFunc(maps.Values(x.entries), Entry.compare) {
		for _, holder := range x.namesOf(e) {
			named[holder] = append(named[holder], e)
		}
	}
	for i, in := range interests {
		if err := x.takeUnnamed(ctx, in, named[in.Holder], &found[i]); err != nil {
			return nil, err
		}
	}
	return found, nil
}

func (x *extractor) isTooMuch(entries, bytes uint64) bool {
	return entries > max(fewEntries, x.base.Tree.Size/provenCost) || bytes > mostExtracted
}

// keep reports whether there is room for more. A follower may still have an entry that was given up, which is no part of the log.
func (x *extractor) keep(e Entry) bool {
	if _, known := x.entries[e.Index]; !known && !x.feed.isLost(e.Index) {
		x.entries[e.Index], x.bytes = e, x.bytes+len(e.Bytes)+entryOverhead
	}
	return !x.isTooMuch(uint64(len(x.entries)), uint64(x.bytes))
}

func (x *extractor) versionAt(index uint64) uint64 {
	return signers.EpochAt(x.feed.Chain(), index).Effect().Version
}

// namesOf returns the holders whose counts have an entry. An index has more, and none of those may stand in for one that is left out.
func (x *extractor) namesOf(e Entry) []entry.HolderID {
	if x.feed.isLost(e.Index) {
		return nil
	}
	return bases.Names(e.Bytes, x.versionAt(e.Index))
}

// takeNamed fails unless the replicas give as many distinct entries as the base counts for the holder.
func (x *extractor) takeNamed(ctx context.Context, holder entry.HolderID, count uint64) (failures error) {
	named, hasRoom := map[uint64]bool{}, true
	// An index may have entries that are not counted, before the earliest that is.
	isDone := func() bool { return uint64(len(named)) >= count && !x.mayHaveJunk() }
	walk := func(at *indexes) {
		failures = errors.Join(failures, at.walk(ctx, search{history.Subject{Holder: holder}, 1, x.base.Tree.Size, count}, func(e Entry) bool {
			if slices.Contains(x.namesOf(e), holder) {
				named[e.Index] = true
			}
			hasRoom = x.keep(e)
			return hasRoom && !isDone()
		}))
	}
	if !isDone() {
		walk(x.indexes)
	}
	// Any of those that took part may have left one out, so each is asked alone. Those that fall short are asked no more.
	for hasRoom && uint64(len(named)) < count && len(x.indexes.replicas) > 0 {
		if walk(x.indexes.at(x.indexes.replicas[0])); uint64(len(named)) < count {
			x.indexes.replicas = x.indexes.replicas[1:]
		}
	}
	switch {
	case !hasRoom:
		return errTooMany
	case uint64(len(named)) != count && count > 0: // a holder that does not exist has no count
		return errors.Join(fmt.Errorf("the trustees count %d entries that name holder %s, and the replicas gave %d", count, holder.Short(), len(named)), failures)
	}
	return nil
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
	for _, e := range x.entries {
		keeps(e.Bytes) // which widens the sieve
	}
	_, err := x.base.ReadCarry(ctx, x.base.mirrors.piece, func(it *bases.Item) error {
		switch _, isNamed := x.entries[it.Index]; {
		case it.Verdict == nil || x.feed.isLost(it.Index):
		case isNamed:
			x.verdicts[it.Index] = it.Verdict
		case it.Change == nil && x.versionAt(it.Index) < rules.Version:
			x.junk++
		case it.Change != nil:
			if logged := it.Change.Bytes(); keeps(logged) {
				if x.verdicts[it.Index] = it.Verdict; !x.keep(Entry{Index: it.Index, Bytes: logged, carried: true, signers: it.Signers}) {
					return errTooMany
				}
			}
		}
		return nil
	})
	return err
}

// takeUnnamed adds what no count covers, and says in basis where that is. named are the entries that name the holder, in order.
func (x *extractor) takeUnnamed(ctx context.Context, in Interest, named []Entry, basis *Basis) error {
	t, follow := tenure{holder: in.Holder}, in.Follow()
	for _, e := range named {
		t.take(e, x.verdicts[e.Index], follow(e))
	}
	basis.Unproven, basis.Junk = t.stretches(in.First, min(in.End, x.base.Tree.Size)), x.junk
	stretches := slices.Clone(basis.Unproven)
	t.imported = slices.DeleteFunc(t.imported, func(r number.Range) bool { return r.Family == number.ASN })
	if basis.Assignments = in.Assignments && len(t.imported) > 0; basis.Assignments {
		end, err := x.afterImport(ctx, t.lastImport)
		if err != nil {
			return err
		}
		for _, r := range t.imported {
			stretches = append(stretches, Stretch{r, 1, end})
		}
	}
	for _, s := range stretches {
		hasRoom := true
		err := x.indexes.walk(ctx, search{subject: history.Subject{Range: s.Numbers}, first: s.First, end: s.End}, func(e Entry) bool {
			hasRoom = x.keep(e)
			return hasRoom
		})
		if err != nil {
			return err
		}
		if !hasRoom {
			return errTooMany
		}
	}
	return nil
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
