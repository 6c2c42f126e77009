package filter

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/fields"
	"meridian.example/cadastre/internal/keyring"
	"meridian.example/cadastre/internal/routes"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// Only the leader checks a holder's demand for two keys, and the registrar's approval. So with the log key,
// one stolen key makes valid changes that the holder has been told no one key can make.

// demandSetBy returns the demand that op gives its holder, if it names one.
func demandSetBy(op entry.Op) (need int, named bool) {
	switch op := op.(type) {
	case *entry.Enrol:
		return demandIn(op.Fields)
	case *entry.SetFields:
		return demandIn(op.Fields)
	}
	return 0, false
}

func demandIn(written entry.Fields) (need int, named bool) {
	value, named := written.Map()[routes.FieldThreshold]
	need, _ = routes.ParseThreshold(value) // the rules take a bad value for none
	return need, named
}

// BearsOnContacts reports whether op can alter which keys count, or how many are needed.
func BearsOnContacts(op entry.Op) bool {
	_, setsDemand := demandSetBy(op)
	return setsDemand || keyring.BearsOn(op)
}

// BelieveDemand takes the demand from a holder's listed fields, as of an entry.
func (c *Contacts) BelieveDemand(listed map[string]string, since uint64) {
	need, _ := routes.ParseThreshold(listed[routes.FieldThreshold])
	c.Demand = Threshold{Need: need, Floor: highestAt(since - 1)}
}

// meetDemand reports whether enough signers count, in any role.
func (c *Contacts) meetDemand(signers []sig.PublicKey) bool {
	n := 0
	for _, key := range signers {
		if contact := c.Keys[key]; contact.Counts && contact.Roles != 0 {
			n++
		}
	}
	return c.Demand.Need <= 1 || n >= c.Demand.Need
}

// isUnderDemand reports whether the leader is sure to ask op for the keys that this holder demands.
func isUnderDemand(holder entry.HolderID, op entry.Op, s *step) bool {
	if op.Code() == entry.CodeTransfer && !s.countsKeys { // earlier leaders asked that only of a sale that ended a route
		return false
	}
	return rules.IsUnderDemand(op, holder)
}

// mayEndRoutes reports whether op removes whatever a holding's record has, which a filter does not know.
func mayEndRoutes(op entry.Op) bool {
	record, ok := op.(*entry.RecordOp)
	return ok && record.Name.Kind == entry.KindHolding && record.Replaces()
}

// namesAFact reports whether op writes a field that only the registrar may change.
func namesAFact(op entry.Op) bool {
	switch op := op.(type) {
	case *entry.RecordOp:
		return op.Holder != entry.Pool && op.Name.Kind == entry.KindHolding && fields.NamesAFact(op.Fields)
	case *entry.SetFields:
		return rules.NeedsApproval(op) || fields.NamesAHoldersFact(op.Fields)
	}
	return false
}
