package watch

import (
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// A listing says how far a watch can rely on the list of numbers that it began with.
// A recovery may undo a sale from before the watch, which nothing that it reads would show.
type listing struct {
	// epoch is that of the replica that last listed the holder's numbers.
	epoch uint64
	// first is the earliest entry of the present history that the watch reads.
	first uint64
	// failed is set while a recovery's list is owed, and a try has failed.
	failed bool
}

// regain follows the numbers that a recovery has given back. If the replicas
// do not list them yet, the watch reads on, and the next turn asks again.
func (w *watcher) regain(ctx context.Context) {
	recovery := w.latestRecovery()
	if recovery == nil || recovery.Epoch <= w.listing.epoch {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, holdEventsFor)
	defer cancel()
	answer, err := w.client.LookupAll(ctx, state.Query{Kind: state.QueryHoldings, Holder: w.subject.id, Limit: state.MaxLimit})
	if err != nil || answer.Head.Number.Epoch < recovery.Epoch {
		w.listing.failed = true
		return
	}
	var held []number.Range
	for _, h := range answer.Holdings {
		if h.Index < w.listing.first { // the watch reads any later purchase for itself
			held = append(held, h.Range)
		}
	}
	followed := number.Union(slices.Concat(w.subject.numbers, held)...)
	if w.listing.failed && !slices.Equal(followed, w.subject.numbers) {
		w.options.Trouble(fmt.Errorf("the replicas were late to show the numbers that the recovery gave back: "+
			"to see what was done to those before entry %d, watch once from %d:%d:%s", w.next, recovery.Epoch, recovery.Head.Size, w.subject.id))
	}
	w.subject = &subject{id: w.subject.id, numbers: followed}
	w.holdings.atStart = number.Union(slices.Concat(w.holdings.atStart, held)...)
	w.holdings.replay()
	w.listing.epoch, w.listing.failed = answer.Head.Number.Epoch, false
}
