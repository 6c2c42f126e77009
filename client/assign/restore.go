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
// a lost part is to create the record again. That has the row's fields and no others: a value that
// was only read may be a thief's, and would survive a recovery under the member's signature.
// Nor may it wipe a write that the plan missed:
//
//  1. A marker goes first. From then on the leader refuses every write drafted at an earlier head.
//  2. The record is read again, for those that were saved before the marker.
//  3. The creation has the lowest stamp of its head, so every other write outranks it.

// restoreAll plans to make whole each listed record that has lost a part, and updates found to match.
func (p *Plan) restoreAll(found matching, rows []Row, options Options) {
	first := len(p.Steps)
	// A record may nest only in the whole of another, so the outer one comes first.
	for _, row := range slices.SortedFunc(slices.Values(rows), func(a, b Row) int { return a.Range.Compare(b.Range) }) {
		if found.hasLostAPart(row) {
			named, others := found.split(row)
			found.pieces[row.Range] = append(p.restore(row, options.selectFields(row), named), others...)
		}
	}
	// All the markers go first, so that they share a round.
	slices.SortStableFunc(p.Steps[first:], func(a, b Step) int { return min(len(p.special[a.Op].needs), 1) - min(len(p.special[b.Op].needs), 1) })
}

// restore plans the creation that makes a row's record whole, and returns the pieces that it leaves.
func (p *Plan) restore(row Row, want map[string]string, pieces []state.Record) []state.Record {
	p.restored[row.name()] = true
	fields := differences(nil, want)
	if name, ok := unlistedField(pieces, want); ok {
		step := p.step(row.Line, entry.CodeCreateRecord, row.name(), row.Range, fields)
		step.Refusal = &client.RefusedError{
			Reason: fmt.Sprintf("the record has lost a part, and making it whole would remove its field %q; give that a column and a value, or use record create --replace", name),
		}
		p.Steps = append(p.Steps, step)
		return pieces
	}
	var markers []*entry.RecordOp
	for _, piece := range pieces {
		markers = append(markers, p.addSpecial(row.Line, entry.CodeEditRecord, row.name(), piece.Range, marker(piece),
			special{stamp: entry.Stamp{Seen: p.head.Tree.Size, Seq: 1}}))
	}
	p.addSpecial(row.Line, entry.CodeCreateRecord, row.name(), row.Range, p.head.Keeping(want).Map(),
		special{stamp: entry.Stamp{Seen: p.head.Tree.Size, Seq: 2}, needs: markers, replaces: pieces})
	return []state.Record{{Name: row.name(), Range: row.Range, Fields: fields}}
}

// unlistedField returns a field of the pieces that a row neither sets nor removes.
func unlistedField(pieces []state.Record, want map[string]string) (string, bool) {
	for _, piece := range pieces {
		for _, name := range slices.Sorted(maps.Keys(piece.Fields)) {
			if _, listed := want[name]; !listed {
				return name, true
			}
		}
	}
	return "", false
}

// checkUnchanged fails if the record that op creates again no longer has the fields that were read.
func checkUnchanged(ctx context.Context, c *client.Client, op *entry.RecordOp, read []state.Record) error {
	pieces, err := c.Assignments(ctx, op.Addresses)
	if err != nil {
		return notSent(fmt.Sprintf("the record could not be read again: %v", err))
	}
	for _, piece := range pieces {
		alike := slices.DeleteFunc(slices.Clone(read), func(was state.Record) bool { return !maps.Equal(was.Fields, piece.Fields) })
		if piece.Name == op.Name && len(gapsIn(piece.Range, alike)) > 0 && !maps.Equal(piece.Fields, differences(nil, op.Fields.Map())) {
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
