// Package notices writes, from a finished recovery, a notice for each holder that it affects.
package notices

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
	"meridian.example/cadastre/verdict/verdictindex"
)

// A Recovery is a finished one, with all that its notices are made from.
type Recovery struct {
	*certificate.Verified
	bare     *certificate.Certificate
	verdicts *history.Quarantine
	state    *state.State
	tree     *stitch.Tree
	proven   provenEntries
	// homes are the directories of its audit, and seeds are where earlier recoveries' may be.
	homes, seeds []string
	// toldBelow is as notice.ToldBelow.
	toldBelow uint64
	// wasEarlier reports whether an earlier recovery is known to have given a verdict.
	wasEarlier func(*verdict.Verdict) bool
	// forgers are those that the findings list. After a flood, the verdicts show more.
	forgers       map[sig.PublicKey]bool
	provesForgery func(index uint64, fault rules.Fault) bool
	overwritten   []findings.Overwritten
	paged         []inforce.PagedSet
	// unread is why a search of the log was given up, so that Write left lost roles out.
	unread error
}

// A Letter is one holder's notice, with the drafts that give back a lost role or complete an AS set.
type Letter struct {
	*notice.Notice
	// Part counts a holder's letters from 1.
	Part   int
	File   []byte
	Drafts []notice.Draft
}

// a tally is what one pass over the verdicts finds.
type tally struct {
	holders map[entry.HolderID]*news
	// forgers are the keys that signed a proven forgery.
	forgers map[sig.PublicKey]bool
	// index is nil if the record has none.
	index *verdictindex.Index
}

func (t *tally) of(id entry.HolderID) *news {
	if t.holders[id] == nil {
		t.holders[id] = &news{kinds: map[kind]int{}}
	}
	return t.holders[id]
}

// Write calls send with each affected holder's letter, in order of id. Further parts come after
// all the first, so that a flood holds up nobody's. It has checked each as its reader will.
// A letter that cannot be made holds up no other, and is reported at the end. So is an entry that cannot be read.
func (r *Recovery) Write(ctx context.Context, send func(*Letter) error) error {
	t, err := r.count(ctx)
	if err != nil {
		return err
	}
	innocence := &Innocence{State: r.state, Forgers: t.forgers}
	for _, record := range r.Chain.Records(1) {
		innocence.Rulings = append(innocence.Rulings, record.Ruling)
	}
	if err := r.findWiped(ctx, t, innocence); err != nil {
		return err
	}
	parts := map[entry.HolderID][]part{}
	for id, n := range t.holders {
		parts[id] = n.parts()
	}
	due := slices.SortedFunc(maps.Keys(parts), func(a, b entry.HolderID) int { return slices.Compare(a[:], b[:]) })
	var firstFailure error
	failures := 0
	for n := 1; len(due) > 0; n++ {
		for left := due; len(left) > 0; {
			if err := ctx.Err(); err != nil {
				return err
			}
			letters, errs := r.someLetters(ctx, t, parts, left, n)
			for i, letter := range letters {
				if errs[i] == nil {
					if err := send(letter); err != nil {
						return err
					}
				} else if failures++; failures == 1 {
					firstFailure = fmt.Errorf("the notice for holder %s: %w", left[i], errs[i])
				}
			}
			left = left[len(letters):]
		}
		due = slices.DeleteFunc(due, func(id entry.HolderID) bool { return len(parts[id]) == n })
	}
	if failures > 0 {
		return fmt.Errorf("%d of the notices could not be made, and any others are written: %w", failures, firstFailure)
	}
	if r.unread != nil {
		return fmt.Errorf("the notices are written, but may lack lost roles: %w: run this again with a whole copy as --source", r.unread)
	}
	return nil
}

// lettersAtOnce and listedAtOnce bound the memory of the letters that are made side by side.
const lettersAtOnce, listedAtOnce = 128, 2 * maxListed

// someLetters makes the nth letters of the first few holders, on all cores. Each has a letter or an error.
func (r *Recovery) someLetters(ctx context.Context, t *tally, parts map[entry.HolderID][]part, holders []entry.HolderID, n int) ([]*Letter, []error) {
	letters := make([]*Letter, min(len(holders), lettersAtOnce))
	errs := make([]error, len(letters))
	var making errgroup.Group
	making.SetLimit(runtime.GOMAXPROCS(0))
	count := 0
	for listed := 0; count < len(letters) && listed < listedAtOnce; count++ {
		i, id := count, holders[count]
		f := &notice.File{Format: notice.Format, Holder: id, More: len(parts[id]) > 1}
		p, indexed := parts[id][n-1], false
		if t.index != nil && !f.More {
			p.lookalikes, indexed = r.lookalikes(t, id)
		}
		if indexed {
			f.Format, f.GivenUp = notice.FormatIndexed, t.holders[id].givenUp
			f.Index = t.index.Prove(notice.IndexQuery(r.Chain, r.Record.Epoch, id))
		} else if t.holders[id].givenUp {
			f.Format = notice.FormatGivenUp
		}
		listed += len(p.undone) + len(p.lookalikes) + len(p.moved)
		making.Go(func() error {
			if letters[i], errs[i] = r.letter(ctx, f, p); errs[i] == nil {
				letters[i].Part = n
			}
			return nil
		})
	}
	_ = making.Wait() // each failure is in errs
	return letters[:count], errs
}

// wasTold reports whether an earlier recovery's notices told of a verdict.
func (r *Recovery) wasTold(v *verdict.Verdict) bool { return v.Index < r.toldBelow && r.wasEarlier(v) }

func (r *Recovery) count(ctx context.Context) (*tally, error) {
	t := &tally{holders: map[entry.HolderID]*news{}, forgers: maps.Clone(r.forgers)}
	indexed, builder := !r.Record.VerdictIndex.IsZero(), verdictindex.NewBuilder("")
	var needed []uint64
	for v := range r.verdicts.All() {
		if !v.IsJunk() && (indexed || !r.wasTold(&v)) {
			needed = append(needed, v.Index)
		}
	}
	verdicts := r.verdicts.Finder()
	err := r.eachChange(ctx, needed, func(index uint64, change *entry.Change) {
		if indexed && !r.isLost(index) {
			builder.Add(index, change)
		}
		v := verdicts.Find(index)
		if r.wasTold(v) {
			return
		}
		for _, id := range change.Parties() {
			t.of(id).add(kind{class: v.Class, fault: v.Fault, code: change.Op.Code(), holds: r.holdsFirst(id, change.Op), old: index < r.toldBelow}, index)
		}
		if change.Op.Code() == entry.CodeEnrol {
			t.of(change.ID()).enrolled = true
		}
		if v.Class.IsUnexplained() && r.provesForgery(index, v.Fault) {
			for _, key := range signers.Of(change) {
				t.forgers[key] = true
			}
		}
	})
	if err == nil && indexed {
		t.index, err = builder.Finish()
	}
	if err != nil {
		return nil, err
	}
	for _, record := range notice.Untold(r.Chain, r.Record.Epoch) {
		removal := entry.Stamp{Seen: record.Head.Size}
		for id := range r.state.Holders() {
			for _, theft := range record.Ruling.Stolen {
				if c := r.state.Contact(id, theft.Key); !c.Live && c.Floor == removal {
					t.of(id)
				}
			}
		}
	}
	r.addGivenUp(t)
	for _, o := range r.overwritten {
		n := t.of(o.Holder)
		n.overwritten = append(n.overwritten, o)
	}
	for _, set := range r.paged {
		// Only a holder's own notice can tell what a fallen change had done to it.
		if !set.IsRestored() || t.holders[set.Holder] != nil {
			n := t.of(set.Holder)
			n.paged = append(n.paged, set)
		}
	}
	t.groupByIndexKey()
	return t, r.verdicts.Err()
}

// holdsFirst reports whether a holder has the first holding among an operation's numbers.
func (r *Recovery) holdsFirst(id entry.HolderID, op entry.Op) bool {
	if numbers, ok := entry.Addresses(op); ok {
		for h := range r.state.EachHolding(numbers) {
			return h.Holder == id
		}
	}
	return false
}

func (r *Recovery) isLost(index uint64) bool {
	for _, record := range r.Chain.Records(1) {
		for _, hole := range record.Lost {
			if hole.First <= index && index < hole.End {
				return true
			}
		}
	}
	return false
}

// letter fills f with one part of its holder's news.
func (r *Recovery) letter(ctx context.Context, f *notice.File, p part) (_ *Letter, err error) {
	f.Certificate, f.Roster = r.bare, r.state.ProveRoster(f.Holder)
	for _, numbers := range p.moved {
		lookup := notice.Lookup{Range: numbers}
		lookup.Proof = r.state.AppendProof(nil, lookup.Query())
		f.Moved = append(f.Moved, lookup)
	}
	letter := new(Letter)
	needed := map[uint64]bool{}
	need := func(index uint64) (*history.Item, error) {
		if r.isLost(index) {
			return nil, nil
		}
		needed[index] = true
		return &history.Item{Index: index, Verdict: r.verdicts.Find(index)}, nil
	}
	for _, index := range p.undone {
		needed[index] = true
		_, _ = history.FindCauses(r.verdicts.Find(index), need) // need never fails
	}
	for _, set := range p.paged {
		if !set.IsRestored() { // which may be all that the notice has to show
			f.Sets.Paged = append(f.Sets.Paged, inforce.PagedSet{Holder: set.Holder, Name: set.Name})
		}
	}
	for _, index := range p.lookalikes {
		needed[index] = true
	}
	f.Entries, err = readEach(ctx, r.tree, slices.Sorted(maps.Keys(needed)), r.proveVerdict)
	if err != nil {
		return nil, err
	}
	if err := r.proveOverwrites(ctx, f, p.overwritten); err != nil {
		return nil, err
	}
	if err := r.proveWipes(ctx, f, p); err != nil {
		return nil, err
	}
	bare, err := r.check(f)
	if err != nil {
		return nil, err
	}
	r.proveRouting(f, bare, p.paged)
	if letter.Notice = bare; len(f.Routed)+len(p.paged) > 0 {
		if letter.Notice, err = r.check(f); err != nil {
			return nil, err
		}
	}
	letter.Drafts = letter.ToSign()
	letter.File, err = f.Marshal()
	return letter, err
}

// check reads f as its holder will.
func (r *Recovery) check(f *notice.File) (*notice.Notice, error) {
	if !f.Sets.IsZero() {
		raiseFormat(f, notice.FormatSets)
	}
	return f.Check(r.Verified)
}

// mostRoutedBytes of proofs is room for a few thousand routes.
const mostRoutedBytes = 8 << 20

// proveRouting adds to f a proof for the numbers and the sets whose routing n's changes had altered.
func (r *Recovery) proveRouting(f *notice.File, n *notice.Notice, paged []inforce.PagedSet) {
	size, undoing := 0, inforce.NewUndoing(n.Fallen, n.SignersAt, r.Chain.Effects())
	for _, undone := range undoing.In(r.state) {
		lookup := notice.Lookup{Range: undone.Numbers}
		lookup.Proof = r.state.AppendProof(nil, lookup.Query())
		if size += len(lookup.Proof); size > mostRoutedBytes {
			break
		}
		f.Routed = append(f.Routed, lookup)
		raiseFormat(f, notice.FormatRouted)
	}
	f.Sets.Paged = nil
	r.proveSets(f, n, undoing.Sets, paged, mostRoutedBytes)
}

// proveOverwrites adds to f the changes that cost its holder's sets an edit or a page.
func (r *Recovery) proveOverwrites(ctx context.Context, f *notice.File, all []findings.Overwritten) error {
	all = slices.CompactFunc(all, func(a, b findings.Overwritten) bool { return a.By == b.By && a.Set == b.Set })
	var indexes []uint64
	for _, o := range all {
		indexes = append(indexes, o.By)
	}
	proven, err := readEach(ctx, r.tree, indexes, r.proveVerdict)
	for i, o := range all {
		f.Overwrites = append(f.Overwrites, notice.Overwrite{Set: o.Set, By: proven[i]})
		raiseFormat(f, notice.FormatOverwritten)
	}
	return err
}

// raiseFormat gives f at least a format. A notice has the lowest that fits, which the most releases read.
func raiseFormat(f *notice.File, format string) {
	f.Format, f.GivenUp = max(f.Format, format), f.GivenUp || f.Format == notice.FormatGivenUp
}
