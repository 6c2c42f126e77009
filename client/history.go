package client

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync/atomic"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client/internal/transport"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/state"
)

// Subject reads what a history is to be about: numbers, or a holder by its id or by
// the handle that it has now. A handle that nobody has may be one that a recovery took away.
func (c *Client) Subject(ctx context.Context, text string) (history.Subject, error) {
	s, err := history.ParseSubject(text)
	if err != nil || s.Handle == "" {
		return s, err
	}
	holder, absent := c.Holder(ctx, s.Handle)
	if absent == nil {
		return history.Subject{Holder: holder.ID}, nil
	}
	if chain := c.Chain(); !errors.Is(absent, errNoHolder) || history.LatestRecovery(chain, chain.Current().Number) == nil {
		return history.Subject{}, absent
	}
	former, err := c.formerHolders(ctx, s)
	switch {
	case err != nil:
		return history.Subject{}, fmt.Errorf("%w, and the replicas did not say whether a recovery undid one; name it by its id: %w", absent, err)
	case len(former) == 0:
		return history.Subject{}, absent
	case len(former) > 1:
		return history.Subject{}, fmt.Errorf("%w, and a recovery took that handle from several; name one by its id: %v", absent, former)
	}
	return history.Subject{Holder: former[0]}, nil
}

// formerHolders returns those who were given a handle by a change that a recovery set aside.
func (c *Client) formerHolders(ctx context.Context, handle history.Subject) (holders []entry.HolderID, err error) {
	h, err := c.History(ctx, handle, history.Newest, history.DefaultLimit)
	if err != nil {
		return nil, err
	}
	for _, item := range h.Items {
		// Each item is proven to be such a change, which has one party.
		if holder := item.Change.Parties()[0]; item.Verdict != nil && !slices.Contains(holders, holder) {
			holders = append(holders, holder)
		}
	}
	return holders, nil
}

// History returns up to limit entries about s, the newest below index before
// first. Start with history.Newest, and go on from the result's Next. Each entry
// is proven. That none is missing is not.
func (c *Client) History(ctx context.Context, s history.Subject, before uint64, limit int) (*history.History, error) {
	if before == 0 || limit <= 0 {
		return nil, fmt.Errorf("a history needs a bound and a limit above 0, not %d and %d", before, limit)
	}
	h := history.Start(s, before)
	for h.Next > 0 && len(h.Items) < limit {
		longer, err := c.nextPage(ctx, h, limit-len(h.Items))
		if err != nil {
			return nil, err
		}
		h = longer
		if h == nil {
			h = history.Start(s, before)
		}
	}
	if err := c.markOrders(ctx, h.Items); err != nil {
		return nil, err
	}
	return h, nil
}

// FindLogged returns those of changes that the history of s shows. That one is missing proves nothing.
func (c *Client) FindLogged(ctx context.Context, s history.Subject, changes ...*entry.Change) (found []history.Item, err error) {
	sought := map[entry.ID]*entry.Change{}
	floor := uint64(history.Newest)
	for _, change := range changes {
		sought[change.ID()] = change
		floor = min(floor, change.Stamp.Seen) // no change is logged below the size that its signer had seen
	}
	for before := uint64(history.Newest); before > floor && len(sought) > 0; {
		h, err := c.History(ctx, s, before, history.MaxLimit)
		if err != nil {
			return nil, err
		}
		for _, item := range h.Items {
			// An order can still be logged after a copy that the trustees did not sign.
			change := sought[item.ID]
			if change != nil && (item.Trustees || !signers.AddsOrder(c.Chain(), change.Context, signers.Of(change), item.Signers)) {
				delete(sought, item.ID)
				found = append(found, item)
			}
		}
		before = h.Next
	}
	return found, nil
}

// errNoVerdicts has the code of an honest replica that lacks them, since waiting does not help.
var errNoVerdicts = &api.Error{Code: api.CodeNotFound, Message: "it did not show what the recovery made of the entries"}

// nextPage returns h with one more page, or nil if a recovery has outdated the pages so far.
// A page without a recovery's verdicts is taken only if no replica shows them.
func (c *Client) nextPage(ctx context.Context, h *history.History, limit int) (*history.History, error) {
	target := fmt.Sprintf("%s?q=%s&before=%d&limit=%d&",
		api.PathHistory, url.QueryEscape(h.Subject.String()), min(h.Next, checkpoint.MaxSize), min(limit, history.MaxLimit))
	h = h.Copy() // a late attempt outlasts the call
	var withoutVerdicts atomic.Pointer[history.History]
	whole, err := read(ctx, c, func(ctx context.Context, e *endpoint, floor *Head) (*history.History, *Head, error) {
		var page history.Page
		decode := func(body []byte) error { return transport.DecodeReply(body, &page) }
		if err := e.GetOn(ctx, e.Histories, target+floor.floor(), decode); err != nil {
			return nil, nil, err
		}
		head, err := c.heads.resolve(ctx, e, floor, page.Checkpoint, 0)
		if err != nil {
			return nil, nil, err
		}
		if len(h.Items) > 0 && history.RecoveredBetween(head.chain, h.Checkpoint.Epoch, head.Number.Epoch) {
			return nil, head, nil
		}
		if err := c.heads.checkFenceClaim(ctx, e, head); err != nil {
			return nil, nil, err
		}
		longer := h.Copy() // the same page may be asked for again
		if order := c.heads.fenceOf(head); order != nil {
			longer.Fenced = true
			longer.Warning = order.Warning()
		}
		if err := longer.Add(head.chain, head.Verified, page); err != nil {
			return nil, nil, c.heads.unproven(ctx, e, head, err)
		}
		if history.AnyUnknown(longer.Items[len(h.Items):]) {
			withoutVerdicts.Store(longer)
			return nil, nil, errNoVerdicts
		}
		return longer, head, nil
	})
	if err != nil && !fatal(err) && withoutVerdicts.Load() != nil {
		return withoutVerdicts.Load(), nil
	}
	return whole, err
}

// markOrders sets Order on the items. An entry shows only that the trustees signed it.
// Whether they may act for one of its parties is in that holder's enrolment, and never changes.
func (c *Client) markOrders(ctx context.Context, items []history.Item) error {
	lastResort := map[entry.HolderID]bool{}
	for i := range items {
		item := &items[i]
		if !item.Trustees {
			continue
		}
		for _, id := range item.Change.Op.Parties() {
			if _, known := lastResort[id]; !known {
				answer, err := c.Lookup(ctx, state.Query{Kind: state.QueryHolder, Holder: id})
				if err != nil {
					return fmt.Errorf("learning whether entry %d is an order: %w", item.Index, err)
				}
				lastResort[id] = answer.Holder != nil && answer.Holder.LastResort
			}
			if lastResort[id] {
				item.Order = true
				break
			}
		}
	}
	return nil
}
