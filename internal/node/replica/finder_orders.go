package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/rules"
)

// An order can be answered with the index of a contact's copy: where the rules refuse the order,
// once its trustees are replaced or its context has ended.
// That copy had no rank, so whatever it wrote may have been overwritten by its signer.
// So the replica that answers the client looks for the order itself.

// unlessLoggedAsLess returns saved, unless c is an order and the copy there is none.
// It then returns the order's own index, or a refusal. CatchUp is reachWitnessed.
func (f *changeFinder) unlessLoggedAsLess(ctx context.Context, c *entry.Change, saved decision, catchUp func() error) decision {
	less, err := f.isLess(saved.Index, c)
	if err != nil {
		return inDoubt(err)
	}
	if !less {
		return saved
	}
	order := logged{Change: c, id: c.ID(), order: true}
	why := fmt.Sprintf("entry %d is this change without the trustees' signatures", saved.Index)
	_, final := f.tooLate(c) // before the search, which then covers every index that c can have
	if d := f.findSaved(ctx, order, why); d.Outcome != "" {
		return d
	}
	if !final { // the order may lie beyond this replica's log
		behind := catchUp()
		if d := f.findSaved(ctx, order, why); d.Outcome != "" {
			return d
		}
		if behind != nil {
			return undone(fmt.Errorf("%s, and this replica cannot tell yet whether the order followed it: %w", why, behind))
		}
	}
	refusal := undone(&rules.Refusal{Code: "not-an-order", Reason: why +
		", so it is no order, and this one could not follow it: look at what that did, and draft again whatever is still wanted"})
	refusal.Final = final
	return refusal
}

// isLess reports whether c is or was an order, and its saved copy at index is none.
func (f *changeFinder) isLess(index uint64, c *entry.Change) (bool, error) {
	tip := f.line.Load().tip()
	hasLastResort := func(id entry.HolderID) bool {
		holder, _ := tip.state.Holder(id)
		return holder.LastResort
	}
	// Most changes end here, with nothing read and no signature verified.
	if !signers.AddsOrder(tip.chain, c.Context, namedKeys(c), nil) || !slices.ContainsFunc(c.Op.Parties(), hasLastResort) {
		return false, nil
	}
	copied, err := f.changeAt(index)
	if err != nil {
		return false, err
	}
	have := signers.Of(copied)
	byTrustees := signers.Quorum(signers.EpochAt(tip.chain, index), have)
	return !byTrustees && signers.AddsOrder(tip.chain, c.Context, signers.Of(c), have), nil
}

// reachWitnessed waits until the saved log has all that the cosigners have seen.
func (f *changeFinder) reachWitnessed(ctx context.Context) error {
	s, err := f.surveyCosigners(ctx)
	if err != nil {
		return err
	}
	if !f.reach(ctx, ctx, max(s.floor, s.chain.Current().Record.Head.Size)) {
		return errors.New("the witnesses have seen a longer log")
	}
	return nil
}

// isSame reports whether the saved entry at index, which has c's ID, is the same change.
// For an order, a quorum of the trustees of its day must have signed it.
func (f *changeFinder) isSame(c logged, index uint64) (bool, error) {
	if !c.order {
		return true, nil
	}
	copied, err := f.changeAt(index)
	if err != nil {
		return false, err
	}
	return signers.Quorum(signers.EpochAt(f.line.Load().tip().chain, index), signers.Of(copied)), nil
}

// changeAt reads the saved copy of a submission.
func (f *changeFinder) changeAt(index uint64) (*entry.Change, error) {
	b, err := f.log.Entry(index)
	var c *entry.Change
	if err == nil {
		c, err = entry.ParseChange(b)
	}
	if err != nil {
		return nil, fmt.Errorf("entry %d has its ID, and cannot be read: %w", index, err)
	}
	return c, nil
}
