package rules

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
)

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
