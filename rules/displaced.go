package rules

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/routes"
)

// MayDisplace is true of every record change for which Displaced gives anything, and quickly false of an everyday one.
func MayDisplace(kind entry.Kind, written entry.Fields) bool {
	return kind == entry.KindHolding && routes.NamesAPlace(written)
}

// Displaced is routes.Displaced for a, if it then takes effect on r.
func Displaced(r Reader, a *Act) entry.Fields {
	if op, ok := a.Op.(*entry.RecordOp); ok && MayDisplace(op.Name.Kind, op.Fields) {
		return RecordWrite{Op: op, Was: r.Record(op.Name)}.Displaced()
	}
	return nil
}

// Displaced is the function of that name for a record change. It reads only Op and Was.
func (w RecordWrite) Displaced() entry.Fields {
	op := w.Op
	if !MayDisplace(op.Name.Kind, op.Fields) {
		return nil
	}
	// Edits and pages count only in the record of one number, which is never split.
	return routes.Displaced(op.Name.Range, w.Was.whole().Open().Fields.Get, op.Fields)
}
