package precheck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// UnlessDecided returns the objection, or nil if sending the change can only tell its
// outcome: it is in the log already, or a recovery has voided it.
func UnlessDecided(ctx context.Context, c *client.Client, change *client.Change, objection error) error {
	if objection == nil {
		return nil
	}
	item, failed := FindLogged(ctx, c, change)
	chain := c.Chain()
	ended := func(e *trust.Epoch) bool {
		return e.Context == change.Context && e.Context != chain.Current().Context
	}
	if item != nil || slices.ContainsFunc(chain.Epochs(), ended) {
		return nil
	}
	_, offline := errors.AsType[*client.UnavailableError](objection)
	if failed == nil || offline || c.Head() == nil {
		return objection
	}
	logged, err := isInLog(ctx, c, change)
	switch {
	case err != nil: // the objection's advice would be wrong for a change that is saved
		return fmt.Errorf("the change is not sent, since it no longer fits the registry. It may be saved already, but the log could not be searched, so try again: %w", err)
	case logged:
		return nil
	}
	return objection
}

// isInLog reads the log itself, for when no replica gives a history.
func isInLog(ctx context.Context, c *client.Client, change *client.Change) (bool, error) {
	head := c.Head()
	indexes, err := c.SearchLog(ctx, head, change.Change, head.Tree.Size)
	if err != nil {
		return false, err
	}
	for _, index := range indexes {
		logged, err := c.Entry(ctx, index)
		if err != nil {
			return false, err
		}
		// An order can still be logged after a copy that the trustees did not sign.
		earlier, err := entry.ParseChange(logged.Entry)
		if err == nil && !signers.AddsOrder(c.Chain(), change.Context, signers.Of(change.Change), signers.Of(earlier)) {
			return true, nil
		}
	}
	return false, nil
}

// FindLogged looks for a change in the history of its numbers or its holder. Nil proves nothing.
func FindLogged(ctx context.Context, c *client.Client, change *client.Change) (*history.Item, error) {
	var subject history.Subject
	if numbers, ok := entry.Addresses(change.Op); ok {
		subject.Range = numbers
	} else if parties := change.Parties(); len(parties) > 0 {
		subject.Holder = parties[0]
	}
	items, err := c.FindLogged(ctx, subject, change.Change)
	if err != nil || len(items) == 0 {
		return nil, err
	}
	return &items[0], nil
}

// ErrTooLate means that a transfer cannot be withdrawn, since it is saved.
var ErrTooLate = errors.New("it is too late")

// NotSaved refuses to withdraw a transfer that is in the log. That the buyer holds the
// numbers does not tell, since a return can be signed before the sale that it undoes.
func NotSaved(ctx context.Context, c *client.Client, change *client.Change, op *entry.Transfer) error {
	index, saved, err := savedAs(ctx, c, change, op)
	if err != nil {
		return fmt.Errorf("learning whether the transfer is already saved: %w", err)
	}
	if saved {
		return fmt.Errorf("%w: the transfer is entry %d, and only a new transfer can move %s", ErrTooLate, index, op.Range)
	}
	return nil
}

// savedAs returns the entry of a transfer that is in force. A replica can leave an entry out of a
// history, so the buyer's holdings come first: each is proven, and names the entry that gave it.
func savedAs(ctx context.Context, c *client.Client, change *client.Change, op *entry.Transfer) (index uint64, saved bool, err error) {
	answer, err := c.LookupAll(ctx, state.Query{Kind: state.QueryNumbers, Range: op.Range, Limit: state.MaxLimit})
	if err != nil {
		return 0, false, err
	}
	holdings := answer.Holdings
	if answer.Holding != nil {
		holdings = []state.Holding{*answer.Holding}
	}
	// Numbers that were sold and bought back have a higher stamp than the sale.
	hasMoved := func(h state.Holding) bool { return h.Holder != op.From || !h.Stamp.Less(change.Stamp) }
	if !slices.ContainsFunc(holdings, hasMoved) {
		return 0, false, nil
	}
	read := map[uint64]bool{}
	for _, h := range holdings {
		if h.Holder != op.To || h.Imported || h.Index < change.Stamp.Seen || read[h.Index] {
			continue
		}
		read[h.Index] = true
		logged, err := c.Entry(ctx, h.Index)
		if err != nil {
			return 0, false, err
		}
		gave, err := entry.ParseChange(logged.Entry)
		if err == nil && gave.ID() == change.ID() {
			return h.Index, true, nil
		}
	}
	item, err := FindLogged(ctx, c, change)
	if err != nil {
		return 0, false, err
	}
	if item != nil {
		return item.Index, item.Standing != history.SetAside, nil
	}
	return searchLog(ctx, c, change, answer.Head, holdings)
}

// searchLog looks for a transfer whose numbers have all moved since it was drafted. It came no
// later than the oldest of their holdings, and only the log shows that it is not among those entries.
func searchLog(ctx context.Context, c *client.Client, change *client.Change, head *client.Head, holdings []state.Holding) (index uint64, saved bool, err error) {
	if len(holdings) == 0 {
		return 0, false, nil
	}
	oldest := slices.MinFunc(holdings, func(a, b state.Holding) int { return cmp.Compare(a.Index, b.Index) })
	found, err := c.SearchLog(ctx, head, change.Change, oldest.Index)
	if len(found) == 0 {
		return 0, false, err
	}
	recovery := history.LatestRecovery(c.Chain(), head.Number.Epoch)
	if recovery != nil && found[0] < recovery.Head.Size {
		return 0, false, fmt.Errorf("it is entry %d, but the history leaves that out, and so does not show whether a recovery kept it; try another replica", found[0])
	}
	return found[0], true, nil
}
