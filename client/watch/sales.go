package watch

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/signers"
)

// A signature shows that the holder once agreed to a sale, and not that the sale can still apply. An
// intruder can log one that was withdrawn, or whose numbers the holder has bought back. Whatever
// ended it lies between its stamp and its place in the log.

// rivals are the holder's transfers and withdrawals since the last recovery.
type rivals struct {
	// read are those that the watch has read, in order, and earlier finds those before its start.
	read    []Event
	earlier search
	// withdrawals are those that were not forged, and that this run or an earlier one has read.
	withdrawals []sale
}

func newRivals(holder entry.HolderID, start uint64) rivals {
	return rivals{earlier: search{about: history.Subject{Holder: holder}, before: start, keep: func(e *Event) bool {
		return e.change.Op.Code() == entry.CodeTransfer || e.change.Op.Code() == entry.CodeWithdraw
	}}}
}

// markDeadSales checks the holder's sales among events, which are the next in order, and any that could not be checked before.
func (w *watcher) markDeadSales(ctx context.Context, events []Event) {
	ctx, cancel := context.WithTimeout(ctx, holdEventsFor)
	defer cancel()
	failure := w.recheckSales(ctx)
	for i := range events {
		e := &events[i]
		if e.record != nil { // it ends every sale that was signed before it
			w.rivals = newRivals(w.subject.id, 0)
			continue
		}
		if op := w.holdings.transferIn(e); op != nil && op.From == w.subject.id && (!e.Foreign || e.unsure) {
			if err := w.checkSale(ctx, e); err != nil {
				failure = err
				cancel() // the rest would wait as long
			}
		}
		rightful := !e.Foreign || e.unsure || e.order
		op, isWithdrawal := e.change.Op.(*entry.Withdraw)
		if isWithdrawal && rightful {
			w.rivals.withdrawals = append(w.rivals.withdrawals, sale{index: e.Index, order: e.order, withdrawn: op.Transfer})
		}
		if op := w.holdings.transferIn(e); isWithdrawal || op != nil && (op.To == w.subject.id || rightful) {
			w.rivals.read = append(w.rivals.read, *e)
		}
	}
	if failure != nil {
		w.options.Trouble(fmt.Errorf("the holder's history could not be read, so numbers that it has sold still count as its own: %w", failure))
	}
}

// recheckSales checks the sales that were reported without the holder's history.
func (w *watcher) recheckSales(ctx context.Context) error {
	for i := range w.holdings.transfers {
		e := &w.holdings.transfers[i]
		if !e.unchecked {
			continue
		}
		if err := w.checkSale(ctx, e); err != nil {
			return err
		}
		if e.Dead != "" {
			w.options.Trouble(fmt.Errorf("entry %d is a theft: the holder signed it, but %s", e.Index, e.Dead))
		}
		w.holdings.replay()
	}
	return nil
}

// checkSale flags a sale of the holder's that the rules do not take. After an error it is unchecked.
func (w *watcher) checkSale(ctx context.Context, sale *Event) error {
	sale.unchecked = false
	if recovery := w.latestRecovery(); recovery != nil && sale.Index < recovery.Head.Size {
		return nil // its verdict says more
	}
	if sale.change.Context != signers.EpochAt(w.chain, sale.Index).Context {
		sale.Foreign, sale.Dead = true, "a recovery came between the signing and this entry"
		return nil
	}
	// What the position has counts whatever the replicas hide, and saves asking them.
	why := w.whyDead(sale)
	var err error
	if seen := sale.change.Stamp.Seen; why == "" && seen < w.rivals.earlier.before {
		err = w.rivals.earlier.runDownTo(ctx, w.client, nil, seen)
		why = w.whyDead(sale)
	}
	if why != "" {
		sale.Foreign, sale.Dead = true, why
		return nil
	}
	sale.unchecked = err != nil
	return err
}

// whyDead says what, of all that the watch knows, keeps a sale from applying, if anything does.
func (w *watcher) whyDead(e *Event) string {
	seen := e.change.Stamp.Seen
	since, _ := slices.BinarySearchFunc(w.rivals.read, Event{Index: seen}, byIndex)
	var deals []deal
	for _, rival := range slices.Concat(w.rivals.earlier.found, w.rivals.read[since:]) {
		if rival.Index >= seen && rival.Verdict == nil {
			deals = append(deals, w.dealOf(&rival))
		}
	}
	for _, s := range slices.Concat(w.rivals.withdrawals, w.holdings.sold) {
		if s.index >= seen || s.isWithdrawal() {
			deals = append(deals, deal{sale: s, id: sha256.Sum256([]byte(s.String()))})
		}
	}
	own := w.dealOf(e)
	deals = slices.DeleteFunc(deals, func(d deal) bool { return !d.bearsOn(own) })
	if len(deals) == 0 {
		return ""
	}
	return tryAfter(deals, own, w.chain.Effects(), w.contacts.lastResort())
}

// dealOf returns a transfer or a withdrawal of the holder's as a deal.
func (w *watcher) dealOf(e *Event) deal {
	d := deal{id: e.ID, sale: sale{index: e.Index, stamp: e.change.Stamp, order: signers.Quorum(signers.EpochAt(w.chain, e.Index), e.Signers)}}
	switch op := e.change.Op.(type) {
	case *entry.Withdraw:
		d.withdrawn = op.Transfer
	case *entry.Transfer:
		d.numbers, d.bought = op.Range, op.To == w.subject.id
	}
	return d
}
