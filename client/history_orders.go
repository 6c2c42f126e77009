package client

import (
	"context"
	"fmt"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/state"
)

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
