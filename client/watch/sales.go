package watch

import (
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/signers"
)

// A signature shows that the holder once agreed to a sale, and not that the sale can still apply. An
// intruder can log one that was withdrawn, or whose numbers the holder has bought back. Whatever
// ended it lies between its stamp and its place in the log.

// rivals are the holder's purchases and withdrawals since the last recovery.
type rivals struct {
	// read are those that the watch has read, in order, and earlier finds those before its start.
	read    []Event
	earlier search
	// withdrawals are those that were not forged, and that this run or an earlier one has read.
	withdrawals []sale
}

func newRivals(holder entry.HolderID, start uint64) rivals {
	return rivals{earlier: search{about: history.Subject{Holder: holder}, before: start, keep: func(e *Event) bool {
		op, isTransfer := e.change.Op.(*entry.Transfer)
		return isTransfer && op.To == holder || e.change.Op.Code() == entry.CodeWithdraw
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
		if op, ok := e.change.Op.(*entry.Withdraw); ok && (!e.Foreign || e.unsure || e.order) {
			w.rivals.withdrawals = append(w.rivals.withdrawals, sale{index: e.Index, withdrawn: op.Transfer})
		}
		if w.rivals.earlier.keep(e) {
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
	if sale.order { // neither a stamp nor a contact's withdrawal need stop it
		return nil
	}
	if why := w.endedEarlier(sale); why != "" {
		sale.Foreign, sale.Dead = true, why
		return nil
	}
	seen := sale.change.Stamp.Seen
	err := w.rivals.earlier.runDownTo(ctx, w.client, nil, seen)
	since, _ := slices.BinarySearchFunc(w.rivals.read, Event{Index: seen}, byIndex)
	for _, rival := range slices.Concat(w.rivals.earlier.found, w.rivals.read[since:]) {
		if why := ends(&rival, sale); why != "" && rival.Index < sale.Index {
			sale.Foreign, sale.Dead = true, why
			return nil
		}
	}
	sale.unchecked = err != nil
	return err
}

// endedEarlier says how the position shows that a sale has ended, whatever the replicas hide.
func (w *watcher) endedEarlier(e *Event) string {
	for _, s := range w.rivals.withdrawals {
		if s.withdrawn == e.ID && s.index < e.Index {
			return fmt.Sprintf("entry %d withdrew it", s.index)
		}
	}
	numbers, _ := entry.Addresses(e.change.Op)
	for _, s := range w.holdings.sold {
		if s.numbers.Overlaps(numbers) && e.change.Stamp.Seen <= s.index {
			return fmt.Sprintf("it is older than entry %d, by which the holder sold the numbers", s.index)
		}
	}
	return ""
}

// ends says how a purchase or a withdrawal keeps a sale from applying, if it does.
func ends(rival, sale *Event) string {
	if rival.Verdict != nil {
		return ""
	}
	switch op := rival.change.Op.(type) {
	case *entry.Withdraw:
		if op.Transfer == sale.ID {
			return fmt.Sprintf("entry %d withdrew it", rival.Index)
		}
	case *entry.Transfer:
		if sold, _ := entry.Addresses(sale.change.Op); op.Range.Overlaps(sold) && !rival.change.Stamp.Less(sale.change.Stamp) {
			return fmt.Sprintf("it is older than entry %d, by which the holder got the numbers", rival.Index)
		}
	}
	return ""
}
