package inforce

import (
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// An Undone is what a recovery does to the routing of one prefix or AS number. Nothing on a
// suspect disk is believed, so it assumes that the replicas had applied each change that falls.
type Undone struct {
	Numbers number.Range `json:"numbers"`
	// Holder is the handle of whoever has all the numbers afterwards.
	Holder string `json:"holder,omitempty"`
	// Withdrawn was signed in a change that falls, and does not count afterwards.
	Withdrawn []string `json:"withdrawn,omitempty"`
	// Restored counts afterwards, and such a change had ended it.
	Restored []string `json:"restored,omitempty"`
	// ReplacedAfter is a deletion of the record that falls. The holder has since created the record anew, and that stands.
	ReplacedAfter uint64 `json:"replaced_after,omitempty"`
	// RemovedBy is an edit that falls, and that removed routing which is not back, since the record has been deleted or rewritten.
	RemovedBy uint64 `json:"removed_by,omitempty"`
}

// NotRestored says what a holder has lost by deleting or replacing the record, or nothing if it has not.
func (u Undone) NotRestored() (lines []string) {
	if u.ReplacedAfter != 0 {
		lines = append(lines, fmt.Sprintf("the fields that the record of %s had before entry %d deleted it, since its holder then created it anew: sign those again", u.Numbers, u.ReplacedAfter))
	}
	if u.RemovedBy != 0 {
		lines = append(lines, fmt.Sprintf("any routing that entry %d removed from the record of %s, since its holder then deleted or rewrote that: sign it again if you want it", u.RemovedBy, u.Numbers))
	}
	return lines
}

// Fallen yields the changes that a recovery sets aside, in order. It is run several times.
type Fallen = iter.Seq2[*verdict.Verdict, entry.Op]

// An intruder can log any number of changes, so an undoing passes over those beyond these.
const (
	mostMoves   = 1_000_000
	mostRecords = 100_000
)

// An Undoing works out what some fallen changes had done, from the recovered state alone.
type Undoing struct {
	// Partial says that there were too many changes to follow them all.
	Partial bool

	// Sets names the sets of version 7 that In or Among has listed.
	Sets []string

	fallen    Fallen
	signersAt func(index uint64) []sig.PublicKey
	epochs    []rules.Epoch
	// adoption is the index from which sets have a layer of their own.
	adoption   uint64
	editedSets map[string]bool
	pages      Pages
	// membersKept and membersRead count towards mostMembers.
	membersKept, membersRead int
	// moved has the index of the last fallen transfer of each number.
	moved   indexesByNumber
	sellers map[entry.HolderID]bool
	written map[number.Range]bool
}

// indexesByNumber is a spans.Map. A field of that type would have every importer compile its B-trees again.
type indexesByNumber interface {
	Set(r number.Range, index uint64)
	Overlapping(r number.Range) iter.Seq[*spans.Span[uint64]]
}

// NewUndoing reads the changes for the first time. signersAt gives the keys that signed one of them.
func NewUndoing(fallen Fallen, signersAt func(index uint64) []sig.PublicKey, epochs []rules.Epoch) *Undoing {
	u := &Undoing{fallen: fallen, signersAt: signersAt, epochs: epochs, moved: new(spans.Map[uint64]), sellers: map[entry.HolderID]bool{}, written: map[number.Range]bool{}}
	u.adoption, u.editedSets, u.pages = adoptionIn(epochs), map[string]bool{}, Pages{}
	moves := 0
	for v, op := range fallen {
		if record := routingChange(v, op); record != nil {
			u.note(u.written, record.Name.Range)
			u.noteSets(record)
		}
		transfer, isTransfer := op.(*entry.Transfer)
		if !isTransfer || v.Class == verdict.Superseded {
			continue
		}
		ranges := v.Skipped
		if !v.Partly() {
			ranges = []number.Range{transfer.Range}
		}
		if moves += len(ranges); moves > mostMoves {
			u.Partial = true
			continue
		}
		u.sellers[transfer.From] = true
		for _, r := range ranges {
			u.moved.Set(r, v.Index)
		}
	}
	return u
}

// routingChange returns op if it can write or wipe routing fields.
func routingChange(v *verdict.Verdict, op entry.Op) *entry.RecordOp {
	record, ok := op.(*entry.RecordOp)
	if !ok || record.Name.Kind != entry.KindHolding || v.Class == verdict.Superseded || !record.Replaces() && !HasFields(record.Fields.Map()) {
		return nil
	}
	return record
}

func (u *Undoing) note(set map[number.Range]bool, numbers number.Range) {
	if len(set) < mostRecords {
		set[numbers] = true
	}
	u.Partial = u.Partial || !set[numbers]
}

// In returns all that is undone in the recovered state s. It reads only the sellers' holdings, and the records that the changes touched.
func (u *Undoing) In(s *state.State) []Undone {
	var moved []number.Range
	for seller := range u.sellers {
		if seller == entry.Pool {
			continue
		}
		for held := range s.EachHeld(seller) {
			for span := range u.moved.Overlapping(held) {
				part, _ := span.Range.Intersect(held)
				moved = append(moved, part)
			}
		}
	}
	touched := maps.Clone(u.written)
	for _, part := range number.Union(moved...) {
		for name, rec := range s.Records(part) {
			if !touched[name.Range] && mayCount(name, rec) {
				u.note(touched, name.Range)
			}
		}
		for id := range s.SetHeads(part) {
			u.note(touched, id.Numbers())
		}
	}
	return u.Among(func(yield func(*state.Answer) bool) {
		for numbers := range touched {
			if a, err := s.Lookup(state.Query{Kind: state.QueryNumbers, Range: numbers}); err == nil && !yield(a) {
				return
			}
		}
		for _, name := range u.touchedSets(s, touched) {
			if a, err := s.Lookup(state.Query{Kind: state.QuerySet, Set: name}); err == nil && !yield(a) {
				return
			}
		}
	})
}

// A routing is what a record says, with the sets that go by their short names.
type routing struct {
	routes.Data
	aliases []string
}

func (u *Undoing) routingOf(piece state.Record, holder entry.HolderID) routing {
	r := routing{Data: Of(piece, holder, func(number.Range) bool { return true })}
	// Before version 7 only imported aliases count, and an answer does not show which those are.
	if u.adoption != math.MaxUint64 {
		r.aliases = ownAliases(r.Numbers, piece.Fields[routes.FieldAliases])
	}
	return r
}

// after is After for the change at an index.
func (u *Undoing) after(r routing, index uint64, op *entry.RecordOp) routing {
	value, isNamed := op.Fields.Map()[routes.FieldAliases]
	switch {
	case isNamed && index >= u.adoption:
		r.aliases = ownAliases(r.Numbers, value)
	case isNamed || op.Replaces():
		r.aliases = nil
	}
	r.Data = After(r.Data, op)
	return r
}

func (r routing) lines() []string {
	lines := r.Lines()
	for _, set := range r.aliases {
		if name, _, err := routes.ParseSetName(set); err == nil { // an intruder can log any text
			lines = append(lines, fmt.Sprintf("short name %s of %s", routes.ShortName(name), name))
		}
	}
	return lines
}

// A comparison is one record as the recovery leaves it, and as the fallen changes had.
type comparison struct {
	holder            string
	recovered, served routing
	// since is what counted once the entry at an index had ended the record, if its holder then merged into it.
	since func(index uint64) (routing, bool)
	// dropped is the index of the last fallen transfer that would have dropped the record.
	dropped uint64
	// ended is that of the last fallen deletion before written, the oldest write that the recovered record shows.
	ended, written uint64
	// removed is that of the last fallen edit which removed routing that the recovered record cannot show.
	removed uint64
	// isAbsent says that a member has the numbers afterwards, and no record of them.
	isAbsent bool
	// isMembers says that a holder other than the pool has the numbers afterwards. Otherwise no set counts then.
	isMembers bool
	// sets are those of version 7. setsCleared is the last fallen change that ended them all with the record.
	sets        map[string]*setComparison
	setsCleared uint64
}

// Among returns what is undone for the numbers that some answers of the recovered state are about.
// One about a set must follow that about its AS number.
func (u *Undoing) Among(answers iter.Seq[*state.Answer]) (all []Undone) {
	records := map[number.Range]*comparison{}
	for a := range answers {
		if a.Query.Kind != state.QuerySet {
			records[a.Query.Range] = u.compare(a)
		} else if id, _ := rules.SetIDOf(a.Query.Set); a.Next != nil {
			u.Partial = true
		} else if c := records[id.Numbers()]; c != nil && c.isMembers {
			c.sets[a.Query.Set] = u.compareSet(a.Set)
		} else if c != nil {
			c.sets[a.Query.Set] = u.compareSet(nil)
		}
	}
	if len(u.written) > 0 {
		for v, op := range u.fallen {
			if record := routingChange(v, op); record != nil {
				if c := records[record.Name.Range]; c != nil && v.Index > c.dropped {
					u.apply(c, v.Index, record)
					u.applyToSets(c, v.Index, record)
				}
			}
		}
	}
	for _, numbers := range slices.SortedFunc(maps.Keys(records), number.Range.Compare) {
		c := records[numbers]
		c.served.Sets = slices.DeleteFunc(c.served.Sets, func(old routes.Set) bool { return c.sets[old.Name] != nil })
		undone := Undone{numbers, c.holder, without(c.served, c.recovered), without(c.recovered, c.served), c.ended, c.removed}
		for _, name := range slices.Sorted(maps.Keys(c.sets)) {
			if withdrawn, restored := c.sets[name].lines(name, max(c.dropped, c.setsCleared)); len(withdrawn)+len(restored) > 0 {
				undone.Withdrawn, undone.Restored, u.Sets = append(undone.Withdrawn, withdrawn...), append(undone.Restored, restored...), append(u.Sets, name)
			}
		}
		if len(undone.Withdrawn)+len(undone.Restored) > 0 || c.ended+c.removed > 0 {
			all = append(all, undone)
		}
	}
	return all
}

func (u *Undoing) apply(c *comparison, index uint64, op *entry.RecordOp) {
	if op.Action == entry.CodeDeleteRecord && index < c.written {
		if served, merged := c.since(index); merged {
			c.served = served
		} else {
			c.served, c.ended = c.recovered, index
		}
		return
	}
	before := c.served
	c.served = u.after(c.served, index, op)
	// If undoing a removal brings nothing back, then what it removed has gone in another way.
	if (c.isAbsent || index < c.written) && removesRouting(op) && slices.Equal(before.lines(), c.served.lines()) {
		c.removed = index
	}
}

func removesRouting(op *entry.RecordOp) bool {
	for name, value := range op.Fields.All() {
		if value == "" && routes.IsStatementField(name) {
			return true
		}
	}
	return false
}

func (u *Undoing) compare(a *state.Answer) *comparison {
	numbers := a.Query.Range
	none := routing{Data: routes.Data{Numbers: numbers}}
	c := &comparison{recovered: none, served: none, sets: map[string]*setComparison{}}
	for span := range u.moved.Overlapping(numbers) {
		c.dropped = max(c.dropped, span.Value)
	}
	if a.Holder == nil {
		return c
	}
	c.isMembers = a.Holder.ID != entry.Pool
	written := uint64(math.MaxUint64)
	for _, piece := range a.Records {
		if piece.Name == Name(numbers) && piece.Index < written {
			c.recovered, written = u.routingOf(piece, a.Holder.ID), piece.Index
			holder := a.Holder.ID
			c.since = func(index uint64) (routing, bool) {
				later, merged := piece.MergedSince(index)
				return u.routingOf(later, holder), merged
			}
		}
	}
	c.isAbsent = c.isMembers && written == math.MaxUint64
	if c.holder = a.Holder.Handle; written > c.dropped {
		c.served = c.recovered
	}
	if written != math.MaxUint64 && written > c.dropped {
		c.written = written
		if served, merged := c.since(c.dropped); merged && c.dropped > 0 {
			c.served = served
		}
	}
	return c
}

func without(r, other routing) (lines []string) {
	others := other.lines()
	for _, line := range r.lines() {
		if !slices.Contains(others, line) {
			lines = append(lines, line)
		}
	}
	return lines
}
