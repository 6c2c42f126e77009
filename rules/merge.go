package rules

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// A signer sees the replicas' state, in which a forgery may have deleted, created or dropped a record.
// If "write these fields" had to be a creation where the record seems absent, and a deletion where it
// seems to have no others, it would wipe the true record once a replay set the forgery aside.
// So a creation can be a merge, and a holding's own record comes and goes with its fields.

// MergeVersion is the first version of the rules in which that is so.
const MergeVersion = 5

// AsApplied returns op without the flag of a merge, if that meant nothing in the epoch of the entry at index.
func AsApplied(op entry.Op, index uint64, epochs []Epoch) entry.Op {
	record, ok := op.(*entry.RecordOp)
	if !ok || !record.IsMerge() || slices.ContainsFunc(epochs, func(e Epoch) bool { return e.Index <= index && e.Version >= MergeVersion }) {
		return op
	}
	plain := *record
	_, _, plain.Fields = record.Fields.Cut()
	return &plain
}

// MayEmpty reports whether an edit with these fields can leave a tombstone.
func MayEmpty(kind entry.Kind, edits entry.Fields) bool {
	return kind == entry.KindHolding && emptiesAField(edits)
}

// IsMerged reports whether t has a merge's flag as a removed field. A row begins as a field does.
func (t Table) IsMerged() bool { return entry.Fields(t).HasMergeFlag() }

// merged is written for a merge. With nothing to keep it is a creation, which leaves the same cell
// at every number. Cells with different stamps would stay pieces, and be shown as separate objects.
func (e *Editor) merged(kind entry.Kind, fields entry.Fields, stamp entry.Stamp, w Write, old Cell) (cell Cell, fresh bool) {
	was := old.Open()
	switch {
	case was.Fields.hasValueBeyond(fields):
		return e.edited(old, fields, stamp, w)
	case kind != entry.KindHolding:
		return e.replaced(entry.CodeCreateRecord, fields, stamp, w, old)
	}
	start := len(e.cells)
	flag, _, _ := fields.Cut()
	e.cells = appendTable(appendRow(appendLive(e.cells, stamp, false, w), flag, nil, stamp), fields)
	return e.cells[start:], was.highest().Less(stamp)
}

// editedHolding is written for an edit of a holding's own record.
func (e *Editor) editedHolding(old Cell, edits entry.Fields, stamp entry.Stamp, w Write) (cell Cell, fresh bool) {
	start := len(e.cells)
	if old.Live() {
		cell, fresh = e.edited(old, edits, stamp, w)
	} else {
		cell, fresh = e.replaced(entry.CodeCreateRecord, edits, stamp, w, old)
	}
	if !fresh || cell.Open().Fields.hasValueBeyond(nil) {
		return cell, fresh
	}
	floor := cell.Open().highest()
	e.cells = appendWriter(appendTombstone(e.cells[:start], floor), w)
	return e.cells[start:], true
}

// FieldOnlyAnEdit is emptied by a merge that stands for an edit of an assignment. Only as an order may it bring the record back.
const FieldOnlyAnEdit = "only-an-edit"

func isEdit(op *entry.RecordOp) bool {
	return op.Action == entry.CodeEditRecord || op.IsMerge() && hasFlag(op, FieldOnlyAnEdit)
}

func hasFlag(op *entry.RecordOp, name string) bool {
	value, named := fieldIn(op.Fields, name)
	return named && len(value) == 0
}

// outlastsDeletion reports whether op is an order to edit a record that is live, or deleted since the drafting, at each
// of its numbers. The holder's keys may have deleted it to stop the order. A mistyped or outdated name has no such tombstone.
func (m admission) outlastsDeletion(op *entry.RecordOp, was Record) bool {
	if !m.order || !isEdit(op) {
		return false
	}
	var written []number.Range
	for p := range was.Pieces(op.Name) {
		if p.Cell.Live() || len(p.Cell) > 0 && p.Cell.Open().Last.Index >= m.a.Stamp.Seen {
			written = number.Extend(written, p.Range)
		}
	}
	return len(op.Addresses.Without(written)) == 0
}

// asSeen refuses what is valid only so that it can outlast a replay. In the state that its signer
// saw, an edit has a record to edit, and a merge comes after every write to the record, as any creation does.
func (m admission) asSeen(op *entry.RecordOp, was Record) error {
	if isEdit(op) && !was.whole().Live() && !m.outlastsDeletion(op, was) {
		if gaps := op.Addresses.Without(liveRuns(op.Name, was)); len(gaps) > 0 {
			return Miss{gaps[0], NoRecord}.err()
		}
	}
	if !op.IsMerge() {
		return nil
	}
	if version := m.d.Meta().Version; version < MergeVersion {
		return refuse(RefusedVersion, "a creation that keeps other fields needs version %d of the rules, and this epoch has version %d: the trustees adopt it with `cadastre operator upkeep --newest-rules`", MergeVersion, version)
	}
	for p := range was.Pieces(op.Name) {
		if at, ok := p.Range.Intersect(op.Addresses); ok && !m.order && !p.Cell.Open().highest().Less(m.a.Stamp) {
			return Miss{at, Superseded}.err()
		}
	}
	return nil
}
