package notices

import (
	"cmp"
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// A draftedTransfer is a draft of the transfer at an index, for one of the ranges at which it fell.
type draftedTransfer struct {
	index uint64
	op    *entry.Transfer
}

// noteTransfer keeps a transfer that is offered, or that brought back to a holder what an offered one gives away.
func (p *pass) noteTransfer(change *entry.Change, v *verdict.Verdict) {
	if change.Op.Code() != entry.CodeTransfer {
		return
	}
	_, offered := p.offers[v.Index]
	for _, part := range notice.Redraft(p.Verified, change, v) {
		op := part.Op.(*entry.Transfer)
		if sold := p.sold[op.To]; offered || sold != nil && sold.Exceeds(op.Range, 0) {
			p.transfers = append(p.transfers, draftedTransfer{v.Index, op})
		}
		// A return to the pool takes no member's signature but the seller's, so a thief could have an allocation withheld.
		if offered && op.From != entry.Pool {
			p.sold[op.From] = cmp.Or(p.sold[op.From], new(spans.Map[bool]))
			p.sold[op.From].Set(op.Range, true)
		}
	}
}

// withheld are the fallen transfers that could be made again, or that brought numbers back, but get no draft. The drafts before one
// must not do what it undid: give numbers away that it brought back, or write what it ended.
type withheld struct {
	indexes map[uint64]bool
	// last has the index of the last of them at each number, and lastToDrop that of the last which dropped assignments.
	last, lastToDrop spans.Map[uint64]
	// wholes are the records that get no whole draft, so that no later draft relies on one.
	wholes map[entry.Name]bool
	// wiped has, for a record, the index of a change that undid all the earlier ones.
	wiped map[entry.Name]uint64
}

// add withholds those of the transfers that end later writes in s, or that the last pass did not offer, and the whole
// drafts that it withdrew. It reports whether any is new.
func (w *withheld) add(s *state.State, transfers []draftedTransfer, last *pass) bool {
	before := w.indexes
	*w = withheld{indexes: map[uint64]bool{}, wholes: w.wholes, wiped: w.wiped}
	maps.Copy(w.wiped, last.wiped)
	for _, name := range last.overtaken {
		w.wholes[name] = true
	}
	for _, t := range transfers {
		if _, offered := last.offers[t.index]; !offered || t.endsLaterWrites(s) {
			w.indexes[t.index] = true
		}
	}
	for _, t := range transfers {
		if !w.indexes[t.index] {
			continue
		}
		if w.last.Set(t.op.Range, t.index); rules.Drops(t.op, entry.KindAssignment) {
			w.lastToDrop.Set(t.op.Range, t.index)
		}
	}
	return !maps.Equal(before, w.indexes) || len(last.overtaken)+len(last.wiped) > 0
}

// overtakes reports whether the change at index is a withheld transfer, or was undone by one or by a wipe.
func (w *withheld) overtakes(index uint64, op entry.Op) bool {
	last := &w.last
	record, isRecord := op.(*entry.RecordOp)
	if isRecord && index < w.wiped[record.Name] && !inforce.WritesOnlySets(op) {
		return true
	}
	if isRecord && record.Name.Kind == entry.KindAssignment {
		last = &w.lastToDrop
	}
	if op.Code() != entry.CodeTransfer && (!isRecord || !givesValues(record)) {
		return false
	}
	numbers, _ := entry.Addresses(op)
	for span := range last.Overlapping(numbers) {
		if span.Value >= index {
			return true
		}
	}
	return false
}

// endsLaterWrites reports whether t would end a record, a set or evidence of s
// that a later entry wrote. A transfer ends those whatever their stamps.
func (t draftedTransfer) endsLaterWrites(s *state.State) bool {
	for name, record := range s.Records(t.op.Range) {
		for p := range record.Pieces(name) {
			if rules.Drops(t.op, name.Kind) && p.Range.Overlaps(t.op.Range) && p.Cell.Live() && p.Cell.Open().Last.Index > t.index {
				return true
			}
		}
	}
	for _, head := range s.SetHeads(t.op.Range) {
		if head.HasLists() && head.Last.Index > t.index {
			return true
		}
	}
	for holding := range s.EachHolding(t.op.Range) {
		if slices.ContainsFunc(holding.Evidence, func(document rules.DocumentRef) bool { return document.Index > t.index }) {
			return true
		}
	}
	return false
}

// wasSoldAfter reports whether op writes to numbers that a transfer which stands in s moved after index.
// That ended what op wrote, and left no stamp to say so.
func wasSoldAfter(s *state.State, index uint64, op entry.Op) bool {
	record, isRecord := op.(*entry.RecordOp)
	if !isRecord || !givesValues(record) {
		return false
	}
	for holding := range s.EachHolding(record.Addresses) {
		if holding.Since.Index > index {
			return true
		}
	}
	return false
}
