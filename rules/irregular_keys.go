package rules

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// Some changes need more keys than validity asks for: the registrar's, or more of their holder's.

// CountsKeys reports whether a change that lacks those is irregular. Leaders up to release 0.8.0
// admitted such changes, and only from version 5 on can none of them have led.
func (m *Meta) CountsKeys() bool { return m.since5() }

// A Keyring is all that counting those keys reads of the holders.
type Keyring interface {
	// HasRole reports whether key is a contact of the holder with any of the roles, and no range.
	HasRole(id entry.HolderID, key sig.PublicKey, roles entry.Roles) bool
	Ranges
	// Demand is Holder.Demand.
	Demand(id entry.HolderID) int
}

func keyringOf(r Reader) Keyring {
	if k, ok := r.(Keyring); ok {
		return k
	}
	return stateKeyring{r}
}

type stateKeyring struct{ Reader }

func (k stateKeyring) HasRole(id entry.HolderID, key sig.PublicKey, roles entry.Roles) bool {
	return k.Contact(id, key).UnlimitedRoles()&roles != 0
}

func (k stateKeyring) EditRange(id entry.HolderID, key sig.PublicKey) number.Range {
	return k.Contact(id, key).EditRange()
}

func (k stateKeyring) Demand(id entry.HolderID) int {
	holder, _ := k.Holder(id)
	return holder.Demand()
}

// countSigners counts a's signers that are a holder's contacts with any of the roles. A key
// that a ruling discounts still counts, since the leader could not know of the theft.
func countSigners(k Keyring, a *Act, id entry.HolderID, roles entry.Roles) (n int) {
	for _, keys := range [...][]sig.PublicKey{a.Signers, a.Discounted} {
		for _, key := range keys {
			if k.HasRole(id, key, roles) || roles&entry.RoleEdit != 0 && countsInRange(k, id, key, a.Op) {
				n++
			}
		}
	}
	return n
}

// isApproved reports whether one of the registrar's keys signed a.
func isApproved(k Keyring, a *Act) bool {
	return countSigners(k, a, entry.Pool, entry.RoleTransfer) > 0
}

// irregularKeys is for any change but one to a record.
func irregularKeys(r Reader, a *Act) Irregularity {
	if !r.Meta().CountsKeys() {
		return Regular
	}
	keys := keyringOf(r)
	if op, ok := a.Op.(*entry.SetFields); ok {
		holder, _ := r.Holder(op.Holder)
		hasReceived := func() bool { return false } // a replay asks that afterwards, of each claim
		if fields.HolderApproval(op, holder.Fields.Get, hasReceived) != "" && !isApproved(keys, a) {
			return UnapprovedFact
		}
	}
	switch {
	case demandOn(keys, a.Op, nil).isUnmet(keys, a):
		return TooFewKeys
	case lacksLastResort(r, a.Op) || lacksQuorum(r, a) != "":
		return BreaksPolicy
	}
	return Regular
}

func (w RecordWrite) irregularKeys() Irregularity {
	if !w.Meta.CountsKeys() {
		return Regular
	}
	return w.lackingKeys()
}

func (w RecordWrite) lackingKeys() Irregularity {
	switch {
	case w.Op.Name.Kind != entry.KindHolding:
	case w.statement().Changed != 0 && !isApproved(w.Keys, w.Act):
		return UnapprovedFact
	case w.Meta.since7() && len(givesAliases(w.Op)) > 0 && !isApproved(w.Keys, w.Act):
		return UnapprovedFact
	case demandOn(w.Keys, w.Op, w.Was).isUnmet(w.Keys, w.Act):
		return TooFewKeys
	}
	return Regular
}

// Before the rules count keys, a change that lacks some may be a forgery, or one that a leader up to release 0.8.0
// admitted. The log does not say which, so it is not irregular, and an audit lists it for review.

// LacksUncountedKeys reports whether a is such a change, if it then takes effect and is no order.
func LacksUncountedKeys(r Reader, a *Act) bool {
	if r.Meta().CountsKeys() {
		return false
	}
	keys := keyringOf(r)
	switch op := a.Op.(type) {
	case *entry.RecordOp:
		return op.Name.Kind == entry.KindHolding && RecordWrite{Act: a, Op: op, Was: r.Record(op.Name), Meta: r.Meta(), Keys: keys}.LacksUncountedKeys()
	case *entry.SetFields:
		holder, _ := r.Holder(op.Holder)
		mayHaveReceived := func() bool { return true }
		if fields.HolderApproval(op, holder.Fields.Get, mayHaveReceived) != "" && !isApproved(keys, a) {
			return true
		}
	}
	return demandOn(keys, a.Op, nil).isUnmet(keys, a)
}

// LacksUncountedKeys is the function of that name for a record change. It reads neither Is nor Outcome.
func (w RecordWrite) LacksUncountedKeys() bool {
	return !w.Meta.CountsKeys() && w.lackingKeys() != Regular
}
