package inforce

import (
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/routes"
	"meridian.example/cadastre/internal/spans"
	"meridian.example/cadastre/number"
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
}

// NotRestored says what a holder has lost by replacing the record, or nothing if it has not.
func (u Undone) NotRestored() []string {
	if u.ReplacedAfter == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the fields that the record of %s had before entry %d deleted it, since its holder then created it anew: sign those again", u.Numbers, u.ReplacedAfter)}
}

// Fallen yields the changes that a recovery sets aside, in order. It is run twice.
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

	fallen Fallen
	// moved has the index of the last fallen transfer of each number.
	moved   spans.Map[uint64]
	sellers map[entry.HolderID]bool
	written map[number.Range]bool
}

// NewUndoing reads the changes for the first time.
func NewUndoing(fallen Fallen) *Undoing {
	u := &Undoing{fallen: fallen, sellers: map[entry.HolderID]bool{}, written: map[number.Range]bool{}}
	moves := 0
	for v, op := range fallen {
		if record := routingChange(v, op); record != nil {
			u.note(u.written, record.Name.Range)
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
	}
	return u.Among(func(yield func(*state.Answer) bool) {
		for numbers := range touched {
			if a, err := s.Lookup(state.Query{Kind: state.QueryNumbers, Range: numbers}); err == nil && !yield(a) {
				return
			}
		}
	})
}

// A comparison is one record as the recovery leaves it, and as the fallen changes had.
type comparison struct {
	holder            string
	recovered, served routes.Data
	// since is what counted once the entry at an index had ended the record, if its holder then merged into it.
	since func(index uint64) (routes.Data, bool)
	// dropped is the index of the last fallen transfer that would have dropped the record.
	dropped uint64
	// ended is that of the last fallen deletion before written, the oldest write that the recovered record shows.
	ended, written uint64
}

// Among returns what is undone for the numbers that some answers of the recovered state are about.
func (u *Undoing) Among(answers iter.Seq[*state.Answer]) (all []Undone) {
	records := map[number.Range]*comparison{}
	for a := range answers {
		records[a.Query.Range] = u.compare(a)
	}
	if len(u.written) > 0 {
		for v, op := range u.fallen {
			if record := routingChange(v, op); record != nil {
				if c := records[record.Name.Range]; c != nil && v.Index > c.dropped {
					c.apply(v.Index, record)
				}
			}
		}
	}
	for _, numbers := range slices.SortedFunc(maps.Keys(records), number.Range.Compare) {
		c := records[numbers]
		undone := Undone{numbers, c.holder, without(c.served, c.recovered), without(c.recovered, c.served), c.ended}
		if len(undone.Withdrawn)+len(undone.Restored) > 0 || c.ended > 0 {
			all = append(all, undone)
		}
	}
	return all
}

func (c *comparison) apply(index uint64, op *entry.RecordOp) {
	if op.Action == entry.CodeDeleteRecord && index < c.written {
		if served, merged := c.since(index); merged {
			c.served = served
		} else {
			c.served, c.ended = c.recovered, index
		}
		return
	}
	c.served = After(c.served, op)
}

func (u *Undoing) compare(a *state.Answer) *comparison {
	numbers := a.Query.Range
	c := &comparison{recovered: routes.Data{Numbers: numbers}, served: routes.Data{Numbers: numbers}}
	for span := range u.moved.Overlapping(numbers) {
		c.dropped = max(c.dropped, span.Value)
	}
	if a.Holder == nil {
		return c
	}
	written := uint64(math.MaxUint64)
	for _, piece := range a.Records {
		if piece.Name == Name(numbers) && piece.Index < written {
			holdsAll := func(number.Range) bool { return true }
			c.recovered, written = Of(piece, a.Holder.ID, holdsAll), piece.Index
			holder := a.Holder.ID
			c.since = func(index uint64) (routes.Data, bool) {
				later, merged := piece.MergedSince(index)
				return Of(later, holder, holdsAll), merged
			}
		}
	}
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

func without(d, other routes.Data) (lines []string) {
	others := other.Lines()
	for _, line := range d.Lines() {
		if !slices.Contains(others, line) {
			lines = append(lines, line)
		}
	}
	return lines
}
