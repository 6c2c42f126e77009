package cli

import (
	"context"
	"fmt"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
)

// checkNotSaved refuses to withdraw a transfer that is in the log, where its numbers have moved on since.
func checkNotSaved(ctx context.Context, c *client.Client, change *client.Change, op *entry.Transfer) error {
	if id, err := c.HolderOf(ctx, op.Range); err == nil && id == op.From {
		return nil
	}
	// No change is logged below the size that its signer had seen.
	for before := uint64(history.Newest); before > change.Stamp.Seen; {
		h, err := c.History(ctx, history.Subject{Range: op.Range}, before, history.MaxLimit)
		if err != nil {
			return fmt.Errorf("learning whether the transfer is already saved: %w", err)
		}
		for _, item := range h.Items {
			if item.ID == change.ID() && item.Standing != history.SetAside {
				return fmt.Errorf("it is too late: the transfer is entry %d, and only a new transfer can bring %s back", item.Index, op.Range)
			}
		}
		before = h.Next
	}
	return nil
}
