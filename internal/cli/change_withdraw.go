package cli

import (
	"fmt"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
)

// checkNotSaved refuses to withdraw a transfer that is in the log. That the buyer holds the
// numbers does not tell, since a return can be signed before the sale that it undoes.
func (d *drafting) checkNotSaved(change *client.Change, op *entry.Transfer) {
	if !d.ready() {
		return
	}
	id, err := d.client.HolderOf(d.ctx, op.Range)
	if err == nil && id == op.From {
		return
	}
	item, err := findLogged(d.ctx, d.client, change)
	if err != nil {
		d.fail(fmt.Errorf("learning whether the transfer is already saved: %w", err))
	} else if item != nil && item.Standing != history.SetAside {
		d.fail(fmt.Errorf("it is too late: the transfer is entry %d, and only a new transfer can bring %s back", item.Index, op.Range))
	}
}
