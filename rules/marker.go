package rules

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
)

// isMarker reports whether op only leaves its stamp on whole live pieces of a record, which it does by emptying
// a field that they lack. From version 7 that passes every limit, or a full record could not be guarded
// against a late edit. It gains a forger one row for each piece.
func (m *Meta) isMarker(op *entry.RecordOp, was Record) bool {
	name, value, rest := op.Fields.Cut()
	if !m.since7() || op.Action != entry.CodeEditRecord || len(value)+len(rest) > 0 {
		return false
	}
	for p := range was.Pieces(op.Name) {
		if p.Range.Overlaps(op.Addresses) && (!op.Addresses.Contains(p.Range) || string(name) != fields.FreeMarker(p.Cell.Open().Fields.Map())) {
			return false
		}
	}
	return len(op.Addresses.Without(liveRuns(op.Name, was))) == 0
}
