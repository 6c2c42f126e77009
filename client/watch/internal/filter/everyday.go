package filter

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/rules"
)

// isEveryday lists what a holder's own keys may do without the holder being asked to confirm it. Any
// other change is put to the holder, so that a new kind is marked until someone shows it to be harmless.
// op is as the rules of its epoch apply it.
func (r *Records) isEveryday(op entry.Op) bool {
	switch op := op.(type) {
	case *entry.RecordOp:
		return op.Holder == entry.Pool || r.isEverydayRecord(op) // the pool's records have no routes, and need no approval
	case *entry.SetFields:
		for name := range op.Fields.All() {
			if name != "descr" && name != "remarks" {
				return false
			}
		}
		return true
	}
	return false
}

func (r *Records) isEverydayRecord(op *entry.RecordOp) bool {
	if op.Name.Kind == entry.KindAssignment {
		// Nearly every assignment has a country, which is a claim only beside certain statuses.
		return !fields.MayClaim(op.Addresses.Family, op.Fields, func() []byte { return r.storedStatus(op.Name) })
	}
	// Approval may be needed for any replacement or deletion, which wipes whatever facts and routes the record has.
	// A holder can demand more keys for just the changes that bear on routing, and a false route is the quickest harm that a stolen key does.
	return op.Name.Kind == entry.KindHolding && !rules.MayNeedApproval(op) && !rules.MayBeUnderDemand(op)
}
