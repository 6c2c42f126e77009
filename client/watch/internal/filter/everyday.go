package filter

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/fields"
)

// isEveryday lists what a holder's own keys may do without the holder being asked to confirm it. Any
// other change is put to the holder, so that a new kind is marked until someone shows it to be harmless.
// op is as the rules of its epoch apply it.
func isEveryday(holder entry.HolderID, op entry.Op) bool {
	switch op := op.(type) {
	case *entry.RecordOp:
		return op.Holder == entry.Pool || isEverydayRecord(op) // the pool's records have no routes, and need no approval
	case *entry.SetFields:
		for name := range op.Fields.All() {
			if name != "descr" && name != "remarks" {
				return false
			}
		}
		return true
	case *entry.Transfer: // a purchase takes nothing from the holder
		return op.From != holder
	}
	return false
}

func isEverydayRecord(op *entry.RecordOp) bool {
	if op.Name.Kind == entry.KindAssignment {
		// Nearly every assignment has a country, which is a claim only beside certain statuses. A filter does not know the stored one.
		return !fields.MayClaim(op.Addresses.Family, op.Fields, func() []byte { return nil })
	}
	// A replacement or deletion wipes whatever facts and routes the record has.
	return op.Name.Kind == entry.KindHolding && !op.Replaces() && !fields.NamesAFact(op.Fields)
}
