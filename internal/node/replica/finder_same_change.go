package replica

import (
	"context"
	"fmt"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// No change is logged twice. The rules see to that for most, but evidence leaves no
// stamp, and a transfer clears it from the holding.
//
// An ID does not cover the signatures, and a contact can sign an order's draft as its own change.
// That must not use the order up. So an order is the same change only as a copy that the
// trustees signed, while any other submission is the same as any copy.

// submitted prepares the search for a submission.
func (f *changeFinder) submitted(c *entry.Change) logged {
	l := f.line.Load()
	order := l != nil && alwaysNamedTrustees(l.tip().chain, c) && rules.IsOrder(l.tip().state, logged{Change: c}.act())
	return logged{Change: c, id: c.ID(), order: order}
}

// alwaysNamedTrustees is namesTrustees for every epoch since c's stamp. If an upkeep has made an
// order of it since, these very bytes may be in the log as a contact's copy.
func alwaysNamedTrustees(chain *trust.Chain, c *entry.Change) bool {
	for n := chain.Current().Number; n >= signers.EpochAt(chain, c.Stamp.Seen).Number; n-- {
		if !namesTrustees(chain.Epoch(n), c) {
			return false
		}
	}
	return true
}

// orderKey stands for an ID, in the maps of changes, where the trustees signed the copy.
func orderKey(id entry.ID) entry.ID {
	id[0] = ^id[0]
	return id
}

// keyIn is the key of a change that is logged in that epoch.
func (c logged) keyIn(e *trust.Epoch) entry.ID {
	if namesTrustees(e, c.Change) {
		return orderKey(c.id)
	}
	return c.id
}

// firstKey is the first of c's keys.
func (c logged) firstKey() entry.ID {
	if c.order {
		return orderKey(c.id)
	}
	return c.id
}

// keys yields the keys of the copies that are the same change as c, in the order in which they can be logged.
func (c logged) keys(yield func(entry.ID) bool) {
	if c.order || yield(c.id) {
		yield(orderKey(c.id))
	}
}

// mayRepeat reports whether c needs findRepeat, because the rules might accept it a second time.
func (f *changeFinder) mayRepeat(c logged) bool {
	_, ordered := f.locate(orderKey(c.id)) // admit would find that copy, and miss an older one
	return ordered || c.Op.Code() == entry.CodeAddEvidence || namesTrustees(f.line.Load().tip().epoch(), c.Change)
}

// mayBeOld reports whether c may have been saved before the recent part of the log. The rules
// would refuse such a repeat, and so stop the other changes of its group.
func (f *changeFinder) mayBeOld(c logged) bool {
	_, recent, end := f.recent.search(c.firstKey())
	return !recent && c.Stamp.Seen < end
}

// findRepeat looks for a change in the old part of the log. The decision has no outcome if it is not there.
func (f *changeFinder) findRepeat(ctx context.Context, c logged) decision {
	chain := f.line.Load().tip().chain
	_, recent, end := f.recent.search(c.firstKey())
	if recent || c.Stamp.Seen >= end { // admit finds it, if it is there
		return decision{}
	}
	index, found, err := f.findOld(ctx, chain, c, end)
	switch {
	case err != nil:
		return inDoubt(fmt.Errorf("it may have been saved long ago, and the search for it is unfinished: %w", err))
	case found:
		return decision{Outcome: api.Saved, Index: index}
	}
	return decision{}
}

// namesTrustees reports whether c bears signatures, good or not, of a quorum of the trustees.
func namesTrustees(e *trust.Epoch, c *entry.Change) bool {
	return len(c.Signatures) >= e.Config.TrusteeQuorum && signers.Quorum(e, namedKeys(c))
}

// namedKeys returns the keys of c's signatures, good or not.
func namedKeys(c *entry.Change) []sig.PublicKey {
	keys := make([]sig.PublicKey, len(c.Signatures))
	for i, s := range c.Signatures {
		keys[i] = s.Key
	}
	return keys
}
