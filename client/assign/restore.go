package assign

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// The leader takes a creation at part of a name only if it covers some of the record. So to restore
// a lost part is to write again what was read, and that must not wipe a write that the plan missed:
//
//  1. A marker goes first. From then on the leader refuses every write drafted at an earlier head.
//  2. The record is read again, for those that were saved before the marker.
//  3. The creation has the lowest stamp of its head, so every other write outranks it.

// restoreAll plans to make whole each listed record that has lost a part, and updates found to match.
func (p *Plan) restoreAll(found matching, rows []Row) {
	first := len(p.Steps)
	// A record may nest only in the whole of another, so the outer one comes first.
	for _, row := range slices.SortedFunc(slices.Values(rows), func(a, b Row) int { return a.Range.Compare(b.Range) }) {
		if pieces := found.pieces[row.Range]; len(pieces) > 0 && len(gapsIn(row.Range, pieces)) > 0 {
			found.pieces[row.Range] = p.restore(row, pieces)
		}
	}
	// All the markers go first, so that they share a round.
	slices.SortStableFunc(p.Steps[first:], func(a, b Step) int { return min(len(p.special[a.Op].needs), 1) - min(len(p.special[b.Op].needs), 1) })
}

// restore plans the creations that make a row's record whole, and returns the pieces that they leave.
// A lost part takes the fields of the piece beside it.
func (p *Plan) restore(row Row, pieces []state.Record) (whole []state.Record) {
	p.restored[row.name()] = true
	pieces = slices.SortedFunc(slices.Values(pieces), func(a, b state.Record) int { return a.Range.Compare(b.Range) })
	// Pieces that are alike become one. If all are, the record never has an extent that might not nest.
	for i, piece := range pieces {
		grown := piece
		if i == 0 {
			grown.Range.First = row.Range.First
		}
		grown.Range.Last = row.Range.Last
		if i+1 < len(pieces) {
			grown.Range.Last = pieces[i+1].Range.First.Prev()
		}
		if last := len(whole) - 1; last >= 0 && maps.Equal(whole[last].Fields, piece.Fields) {
			whole[last].Range.Last = grown.Range.Last
			continue
		}
		whole = append(whole, grown)
	}
	for _, grown := range whole {
		if len(gapsIn(grown.Range, pieces)) == 0 {
			continue
		}
		var markers []*entry.RecordOp
		for _, piece := range pieces {
			if piece.Range.Overlaps(grown.Range) {
				markers = append(markers, p.addSpecial(row.Line, entry.CodeEditRecord, row.name(), piece.Range, marker(piece),
					special{stamp: entry.Stamp{Seen: p.head.Tree.Size, Seq: 1}}))
			}
		}
		p.addSpecial(row.Line, entry.CodeCreateRecord, row.name(), grown.Range, grown.Fields,
			special{stamp: entry.Stamp{Seen: p.head.Tree.Size, Seq: 2}, needs: markers, repeats: true})
	}
	return whole
}

// checkRepeated fails if a creation would change a field of the record that it restores.
func checkRepeated(ctx context.Context, c *client.Client, op *entry.RecordOp) error {
	pieces, err := c.Assignments(ctx, op.Addresses)
	if err != nil {
		return notSent(fmt.Sprintf("the record could not be read again: %v", err))
	}
	for _, piece := range pieces {
		if piece.Name == op.Name && !maps.Equal(piece.Fields, op.Fields.Map()) {
			return notSent(fmt.Sprintf("entry %d changed the record after it was read", piece.Index))
		}
	}
	return nil
}

// gapsIn returns the parts of r that no piece has.
func gapsIn(r number.Range, pieces []state.Record) []number.Range {
	covered := make([]number.Range, len(pieces))
	for i, piece := range pieces {
		covered[i] = piece.Range
	}
	return r.Without(number.Union(covered...))
}
