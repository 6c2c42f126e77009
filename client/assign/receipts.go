package assign

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/receipt"
)

// receiptsAtOnce is how many receipts are fetched side by side, each with a request of its own.
const receiptsAtOnce = 16

// keepEarlier hands keep the receipts of the noted steps that are in the log, and then forgets those steps.
func (p *Plan) keepEarlier(ctx context.Context, c *client.Client, keep func([]*receipt.Receipt) error) error {
	var noted []*entry.Change
	for _, batch := range p.earlier {
		noted = append(noted, batch.Changes...)
	}
	items, err := c.FindLogged(ctx, history.Subject{Holder: p.holder}, noted...)
	if err != nil {
		return fmt.Errorf("looking for an earlier run's changes in the log: %w", err)
	}
	logged := map[entry.ID]bool{}
	for _, item := range items {
		logged[item.ID] = true
	}
	// The plan has made again whatever a recovery undid.
	items = slices.DeleteFunc(items, func(item history.Item) bool { return item.Standing == history.SetAside })
	receipts, err := fetchReceipts(ctx, c, items)
	if err != nil {
		return fmt.Errorf("fetching the receipts of an earlier run's changes: %w", err)
	}
	if err := keep(receipts); err != nil {
		return err
	}
	p.forget(func(change *entry.Change) bool { return logged[change.ID()] })
	return nil
}

func fetchReceipts(ctx context.Context, c *client.Client, items []history.Item) ([]*receipt.Receipt, error) {
	receipts := make([]*receipt.Receipt, len(items))
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(receiptsAtOnce)
	for i, item := range items {
		fetches.Go(func() (err error) {
			receipts[i], err = c.Entry(ctx, item.Index)
			return err
		})
	}
	return receipts, fetches.Wait()
}
