package notices

import (
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/spans"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A draftedTransfer is a draft of the transfer at an index, for one of the ranges at which it fell.
type draftedTransfer struct {
	index uint64
	op    *entry.Transfer
}

// withheld are the fallen transfers that could be made again, but get no draft. The drafts before one
// must not do what it undid: give numbers away that it brought back, or write what it ended.
type withheld struct {
	indexes map[uint64]bool
	// last has the index of the last of them at each number, and lastToDrop that of the last which dropped assignments.
	last, lastToDrop spans.Map[uint64]
}

// add withholds those of the transfers that end later writes in s, or are no longer among the offers. It reports whether any is new.
func (w *withheld) add(s *state.State, transfers []draftedTransfer, offers map[uint64]offer) bool {
	before := w.indexes
	*w = withheld{indexes: map[uint64]bool{}}
	for _, t := range transfers {
		if _, offered := offers[t.index]; !offered || t.endsLaterWrites(s) {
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
	return !maps.Equal(before, w.indexes)
}

// overtakes reports whether the change at index is a withheld transfer, or was undone by one.
func (w *withheld) overtakes(index uint64, op entry.Op) bool {
	last := &w.last
	record, isRecord := op.(*entry.RecordOp)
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
