package rules

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/sig"
)

// These tests are for a caller that lacks the state which a change met. Each errs towards asking for a key.

// MayNeedApproval reports whether there is a state on which op needs the registrar's keys, or an order in their place.
func MayNeedApproval(op entry.Op) bool {
	switch op := op.(type) {
	case *entry.RecordOp:
		return op.Holder != entry.Pool && (fields.NamesAFact(op.Fields) || replacesHolding(op) || len(givesAliases(op)) > 0)
	case *entry.SetFields:
		return fields.NamesAHoldersFact(op.Fields) || namesGuardedField(op.Fields)
	case *entry.AddContact:
		return true // it may be a claim
	}
	return NeedsApproval(op)
}

// MayBeUnderDemand reports whether there is a state on which op needs the keys that its first party demands.
func MayBeUnderDemand(op entry.Op) bool {
	record, isRecord := op.(*entry.RecordOp)
	return isRecord && replacesHolding(record) || demandOn(everyoneDemands{}, op, nil).need > 1
}

// replacesHolding reports whether op removes whatever facts and routes its record has.
func replacesHolding(op *entry.RecordOp) bool {
	return op.Name.Kind == entry.KindHolding && op.Replaces()
}

func namesGuardedField(written entry.Fields) bool {
	for name := range written.All() {
		switch name {
		case entry.FieldHandle, fields.LastResortPolicy, fields.OtherRegistry, fields.OtherRDAP, fields.Custody, fields.CustodyID, fields.CustodianKeys:
			return true
		}
	}
	return false
}

// A Copy is a valid change, and no order, that was logged without some of the signatures that it was sent with.
type Copy struct {
	Op            entry.Op
	Have, Missing []sig.PublicKey
}

// MayLackKeys reports whether c may be irregular for want of a signature. It is given the version of the
// rules, the contacts and the pool's transfer threshold as they were then, and demands that are no lower.
func (c Copy) MayLackKeys(version uint64, k Keyring, quorum int) bool {
	logged, dropped := &Act{Op: c.Op, Signers: c.Have}, &Act{Op: c.Op, Signers: c.Missing}
	registrars := countSigners(k, logged, entry.Pool, entry.RoleTransfer)
	if NeedsApproval(c.Op) && registrars == 0 {
		return true
	}
	// The registrar's key that is left on a claim may be the custodian's, which does not count.
	if c.Op.Code().AddsContact() && isApproved(k, dropped) {
		return true
	}
	if !(&Meta{Version: version}).CountsKeys() {
		return false
	}
	most := 1
	if mayNeedQuorum(c.Op) {
		most = quorum
	}
	if MayNeedApproval(c.Op) && registrars < most && (isApproved(k, dropped) || c.Op.Code() == entry.CodeTransfer) {
		return true
	}
	if demandOn(k, c.Op, nil).isUnmet(k, logged) {
		return true
	}
	if !MayBeUnderDemand(c.Op) {
		return false
	}
	id := c.Op.Parties()[0]
	return demand{holder: id, need: k.Demand(id)}.isUnmet(k, logged) && countSigners(k, dropped, id, entry.AllRoles) > 0
}

// mayNeedQuorum is needsQuorum on any state.
func mayNeedQuorum(op entry.Op) bool {
	switch op := op.(type) {
	case *entry.SetFields:
		return namesGuardedField(op.Fields)
	case *entry.AddContact:
		return true
	}
	return needsQuorum(nil, op) != "" // which reads no state for any other operation
}

// DemandIn is the demand that op gives its holder, or 1 if it names none.
func DemandIn(op entry.Op) int {
	value, _ := fieldIn(holderFields(op), routes.FieldThreshold)
	need, _ := routes.ParseThreshold(value)
	return need
}
