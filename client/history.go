package client

import (
	"context"
	"fmt"
	"net/url"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/state"
)

// Subject reads what a history is to be about: numbers, or a holder by its id
// or by the handle that it has now.
func (c *Client) Subject(ctx context.Context, text string) (history.Subject, error) {
	q, err := state.ParseQuery(text)
	if err != nil || q.Kind != state.QueryHolder || q.Handle == "" {
		return history.ParseSubject(text)
	}
	holder, err := c.Holder(ctx, q.Handle)
	if err != nil {
		return history.Subject{}, err
	}
	return history.Subject{Holder: holder.ID}, nil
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
		target := fmt.Sprintf("%s?q=%s&before=%d&limit=%d&",
			api.PathHistory, url.QueryEscape(s.String()), min(h.Next, checkpoint.MaxSize), min(limit-len(h.Items), history.MaxLimit))
		var longer history.History
		err := c.read(ctx, func(e *endpoint, floor *Head) (*Head, error) {
			var page history.Page
			if err := e.getJSON(ctx, target+floor.floor(), &page); err != nil {
				return nil, err
			}
			head, err := c.resolve(ctx, e, floor, page.Checkpoint, 0)
			if err != nil {
				return nil, err
			}
			longer = *h // the same page may be asked for again, at a fresher checkpoint
			if err := c.checkFenceClaim(ctx, e, head); err != nil {
				return nil, err
			}
			if order := c.fenceOf(head); order != nil {
				longer.Fenced = true
				longer.Warning = order.Warning()
			}
			return head, longer.Add(head.chain, head.Verified, page)
		})
		if err != nil {
			return nil, err
		}
		*h = longer
	}
	return h, nil
}
