package rules

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
)

// MoveAsideVersion is the first version of the rules that keeps an AS set's edit or page when a change takes its place.
const MoveAsideVersion = 6

func (m *Meta) movesAside() bool { return m.Version >= MoveAsideVersion }

// movedAside returns old with copies of what writing some fields would displace. A copy's
// row keeps the stamp that it had, since a later change's signer cannot know of the copy.
func movedAside(old Cell, written entry.Fields, isCreation bool) Cell {
	table := old.Open().Fields
	moved := entry.NewFields(routes.MovedAside(table.Map(), written.Map(), isCreation && written.HasMergeFlag()))
	cell := slices.Clone(old[:len(old)-len(table)])
	for name, value, rest := moved.Cut(); len(name) > 0; name, value, rest = rest.Cut() {
		var stamp entry.Stamp
		at, stampAt, end := table.find(name)
		if end > at {
			stamp, _ = readStamp(table, stampAt)
		}
		cell, table = appendRow(append(cell, table[:at]...), name, value, stamp), table[end:]
	}
	return append(cell, table...)
}

// MayDisplace is true of every record change that moves anything aside or for which Displaced gives anything, and quickly false of an everyday one.
func MayDisplace(kind entry.Kind, written entry.Fields) bool {
	return kind == entry.KindHolding && routes.NamesAPlace(written)
}

// Displaced is routes.Displaced for a, if it then takes effect on r.
func Displaced(r Reader, a *Act) entry.Fields {
	if op, ok := a.Op.(*entry.RecordOp); ok && MayDisplace(op.Name.Kind, op.Fields) {
		return RecordWrite{Meta: r.Meta(), Op: op, Was: r.Record(op.Name)}.Displaced()
	}
	return nil
}

// Displaced is the function of that name for a record change. It reads only Meta, Op and Was.
func (w RecordWrite) Displaced() entry.Fields {
	op := w.Op
	if !MayDisplace(op.Name.Kind, op.Fields) {
		return nil
	}
	// Edits and pages count only in the record of one number, which is never split.
	return routes.Displaced(op.Name.Range, w.Was.whole().Open().Fields.Get, op.Fields, w.Meta.movesAside())
}
