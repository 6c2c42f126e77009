package filter

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/keyring"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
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

// BelieveDemand sets the demand, as of an entry.
func (c *Contacts) BelieveDemand(need int, since uint64) {
	c.Demand = Threshold{Need: need, Floor: highestAt(since - 1)}
}

// ownKeyring shows the rules one holder's contacts. It implements rules.Keyring.
type ownKeyring struct {
	holder   entry.HolderID
	contacts *Contacts
}

func (k ownKeyring) HasRole(id entry.HolderID, key sig.PublicKey, roles entry.Roles) bool {
	contact := k.contacts.Keys[key]
	return id == k.holder && contact.Counts && contact.Roles&roles != 0 && contact.Range.IsZero()
}

func (k ownKeyring) EditRange(id entry.HolderID, key sig.PublicKey) (limit number.Range) {
	if contact := k.contacts.Keys[key]; id == k.holder && contact.Counts && contact.Roles != 0 {
		return contact.Range
	}
	return limit
}

func (k ownKeyring) Demand(id entry.HolderID) int {
	if id != k.holder {
		return 0
	}
	return k.contacts.Demand.Need
}

// lacksDemandedKeys reports whether an honest leader is sure to refuse op for want of the keys that this holder demands.
func (k ownKeyring) lacksDemandedKeys(op entry.Op, signers []sig.PublicKey, s *step) bool {
	if op.Code() == entry.CodeTransfer && !s.countsKeys { // earlier leaders asked that only of a sale that ended a route
		return false
	}
	return rules.LacksDemandedKeys(k, op, signers)
}
