package watch

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/signers"
	"meridian.example/cadastre/state"
)

// A signature shows that the holder once agreed to a sale, and not that the sale can still apply. An
// intruder can log one that was withdrawn, or whose numbers the holder has bought back. Whatever
// ended it lies between its stamp and its place in the log.

// rivals are the holder's transfers and withdrawals since the last recovery.
type rivals struct {
	// read are those that the watch has read since its start, in order.
	read []Event
	// withdrawals are those that were not forged, and that this run or an earlier one has read.
	withdrawals []sale
	// trial is kept from one sale to the next, and is nil before the first.
	trial *trial
	// lastResort says of some sellers whether the trustees may act for them.
	lastResort map[entry.HolderID]bool
}

// markDeadSales checks the holder's sales among events, which are the next in order, and any that could not be checked before.
func (w *watcher) markDeadSales(ctx context.Context, events []Event) {
	ctx, cancel := context.WithTimeout(ctx, holdEventsFor)
	defer cancel()
	failure := w.recheckSales(ctx)
	for i := range events {
		e := &events[i]
		if e.record != nil { // it ends every sale that was signed before it
			w.rivals = rivals{}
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
		if op := w.holdings.transferIn(e); isWithdrawal || op != nil && !addsNumbers(e.change) && (op.To == w.subject.id || rightful) {
			w.rivals.read = append(w.rivals.read, *e)
		}
	}
	if failure != nil {
		w.options.Trouble(fmt.Errorf("the holder's past could not be read, so numbers that it has sold still count as its own: %w", failure))
	}
}

// recheckSales checks the sales that were reported without the holder's past.
func (w *watcher) recheckSales(ctx context.Context) error {
	if !slices.ContainsFunc(w.holdings.transfers, func(e Event) bool { return e.unchecked }) {
		return nil
	}
	defer w.holdings.replay()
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
	}
	return nil
}

// checkSale flags a sale of the holder's that the rules do not take. After an error it is unchecked.
func (w *watcher) checkSale(ctx context.Context, sale *Event) error {
	sale.unchecked = false
	if sale.Index < w.recoveredAt() {
		return nil // its verdict says more
	}
	if sale.change.Context != signers.EpochAt(w.chain, sale.Index).Context {
		sale.Foreign, sale.Dead = true, "a recovery came between the signing and this entry"
		return nil
	}
	readErr := w.readBack(ctx, max(sale.change.Stamp.Seen, w.recoveredAt()))
	// What the position has counts even if the log cannot be read.
	why, err := w.whyDead(ctx, sale)
	if why != "" {
		sale.Foreign, sale.Dead = true, why
		return nil
	}
	err = cmp.Or(readErr, err)
	sale.unchecked = err != nil
	return err
}

// recoveredAt returns the entry of the latest recovery, or 0.
func (w *watcher) recoveredAt() uint64 {
	if recovery := w.latestRecovery(); recovery != nil {
		return recovery.Head.Size
	}
	return 0
}

// whyDead says what, of all that the watch knows, keeps a sale from applying, if anything does.
// Each deal is applied once, as long as the sales come in order.
func (w *watcher) whyDead(ctx context.Context, e *Event) (string, error) {
	t := w.rivals.trial
	if t == nil || t.next > e.Index || t.found != len(w.earlier.found) || t.lastResort != w.contacts.lastResort() {
		t = newTrial(w.contacts.lastResort())
		t.waiting, t.found = w.dealsBeforeStart(), len(w.earlier.found)
		w.rivals.trial = t
	}
	t.epochs = w.chain.Effects()
	for ; t.read < len(w.rivals.read) && w.rivals.read[t.read].Index < e.Index; t.read++ {
		if rival := &w.rivals.read[t.read]; rival.Index >= t.next && rival.Verdict == nil {
			t.waiting = append(t.waiting, w.dealOf(rival))
		}
	}
	for ; len(t.waiting) > 0 && t.waiting[0].index < e.Index; t.waiting = t.waiting[1:] {
		d := t.waiting[0]
		if d.bought && d.order {
			var err error
			d.sellerRefuses, err = w.refusesOrders(ctx, d.seller, d.index)
			if err != nil {
				return "", err
			}
		}
		t.apply(d)
	}
	return t.try(w.dealOf(e)), nil
}

// dealsBeforeStart returns, in order, those that were read back from the log, and those of the position.
func (w *watcher) dealsBeforeStart() (deals []deal) {
	for i := range w.earlier.found {
		if e := &w.earlier.found[i]; e.Index >= w.recoveredAt() && !bearsOnContacts(e) {
			deals = append(deals, w.dealOf(e))
		}
	}
	for _, s := range slices.Concat(w.rivals.withdrawals, w.holdings.sold) {
		if s.index < w.contacts.start {
			deals = append(deals, deal{sale: s, id: sha256.Sum256([]byte(s.String()))})
		}
	}
	slices.SortStableFunc(deals, func(a, b deal) int { return cmp.Compare(a.index, b.index) })
	return deals
}

// refusesOrders reports whether a holder is proven to have enrolled, before an entry, without last resort.
// An order ends more sales than a plain purchase does, so the registry's word is not enough. A holder's id is its enrolment's.
func (w *watcher) refusesOrders(ctx context.Context, holder entry.HolderID, before uint64) (bool, error) {
	if has, known := w.rivals.lastResort[holder]; known || holder == entry.Pool {
		return known && !has, nil
	}
	answer, err := w.client.Lookup(ctx, state.Query{Kind: state.QueryHolder, Holder: holder, Limit: 1})
	if err != nil {
		return false, err
	}
	has := true
	if answer.Holder != nil && !answer.Holder.LastResort {
		first, err := oldest(ctx, w.client, history.Subject{Holder: holder}, before)
		if err != nil {
			return false, err
		}
		if first != nil && first.ID == holder {
			enrolment, ok := first.Change.Op.(*entry.Enrol)
			has = !ok || enrolment.LastResort
		}
	}
	if w.rivals.lastResort == nil {
		w.rivals.lastResort = map[entry.HolderID]bool{}
	}
	w.rivals.lastResort[holder] = has
	return !has, nil
}

// dealOf returns a transfer or a withdrawal of the holder's as a deal.
func (w *watcher) dealOf(e *Event) deal {
	d := deal{id: e.ID, sale: sale{index: e.Index, stamp: e.change.Stamp, order: signers.Quorum(signers.EpochAt(w.chain, e.Index), e.Signers)}}
	switch op := e.change.Op.(type) {
	case *entry.Withdraw:
		d.withdrawn = op.Transfer
	case *entry.Transfer:
		d.numbers, d.seller, d.bought = op.Range, op.From, op.To == w.subject.id
	}
	return d
}
