package replica

import (
	"context"
	"fmt"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/signers"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// No ID is logged twice. The rules see to that for most changes, but evidence leaves no
// stamp, and a transfer clears it from the holding. And an ID does not cover the signatures,
// so the rules take an order although a contact has had the same change logged.

// findRepeat looks in the log for a change that the rules might accept a second time.
// The decision has no outcome if the change is not there.
func (l *leader) findRepeat(ctx context.Context, c logged) decision {
	chain := l.line.Load().tip().chain
	if c.Op.Code() != entry.CodeAddEvidence && !namesTrustees(chain.Current(), c.Change) {
		return decision{}
	}
	_, recent, end := l.recent.search(c.id)
	if recent || c.Stamp.Seen >= end { // admit finds it, if it is there
		return decision{}
	}
	index, found, err := l.findOld(ctx, chain, c, end)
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
	keys := make([]sig.PublicKey, len(c.Signatures))
	for i, s := range c.Signatures {
		keys[i] = s.Key
	}
	return signers.Quorum(e, keys)
}

// unlessLoggedAsLess returns saved, unless c is an order and the log's copy is none.
// That copy had no rank, so whatever it wrote may have been overwritten by its signer.
func (r *Replica) unlessLoggedAsLess(c *entry.Change, saved decision) decision {
	base := r.line.Load().base()
	if !namesTrustees(base.epoch(), c) || c.Context != base.epoch().Context {
		return saved
	}
	if !rules.IsOrder(base.state, &rules.Act{Op: c.Op, Signers: signers.Of(c)}) {
		return saved
	}
	b, err := r.archive.Log.Entry(saved.Index)
	var copied *entry.Change
	if err == nil {
		copied, err = entry.ParseChange(b)
	}
	if err != nil {
		return inDoubt(fmt.Errorf("entry %d has its ID, and cannot be read: %w", saved.Index, err))
	}
	if signers.Quorum(signers.EpochAt(base.chain, saved.Index), signers.Of(copied)) {
		return saved
	}
	return undone(&rules.Refusal{Code: "not-an-order", Reason: fmt.Sprintf(
		"entry %d is this change without the trustees' signatures, so it is no order: draft it again, and keep the draft from the holder's keys", saved.Index)})
}
