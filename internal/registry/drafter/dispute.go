package drafter

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dispute"
)

// LookUpDispute gives a dispute the named holder, its entries' IDs and the newest epoch. It returns the changes of NotMine, and then of Mine.
func LookUpDispute(ctx context.Context, c *client.Client, d *dispute.Dispute, name string) ([]*entry.Change, error) {
	const atOnce = 8
	holder, err := c.Holder(ctx, name)
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	entries := slices.Concat(d.NotMine, d.Mine)
	changes := make([]*entry.Change, len(entries))
	for i := range entries {
		group.Go(func() (err error) {
			if changes[i], err = ownChange(ctx, c, holder.ID, entries[i].Index); err == nil {
				entries[i].ID = changes[i].ID()
			}
			return err
		})
	}
	err = group.Wait()
	d.Holder, d.Origin = holder.ID, c.Chain().Current().Origin
	d.NotMine, d.Mine = entries[:len(d.NotMine)], entries[len(d.NotMine):]
	return changes, err
}

// ownChange fetches a change that a holder can dispute. The registrar can dispute any, since it may have approved it.
func ownChange(ctx context.Context, c *client.Client, holder entry.HolderID, index uint64) (*entry.Change, error) {
	proven, err := c.Entry(ctx, index)
	if err != nil {
		return nil, fmt.Errorf("entry %d: %w", index, err)
	}
	change, err := entry.ParseChange(proven.Entry)
	if err != nil || holder != entry.Pool && !slices.Contains(change.Parties(), holder) {
		return nil, fmt.Errorf("entry %d is no change in this holder's name: check the index; what others did with stolen numbers falls with the theft", index)
	}
	return change, nil
}
