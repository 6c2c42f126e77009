package watch

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// A listing says how far a watch can rely on the list of numbers that it began with. A recovery
// may undo a sale or a purchase from before the watch, which nothing that it reads would show.
type listing struct {
	// answer is the registry's last list of the holder's numbers.
	answer *client.Answer
	// first is the earliest entry of the present history that the watch reads.
	first uint64
	// failed is set while a recovery's list is owed, and a try has failed.
	failed bool
	// owed is the recovery that the watch has passed, until the holdings have its list. moves are the transfers since.
	owed  *trust.Record
	moves []Event
	// unsold are the numbers of the holder's sales that have been reported as undone or that the replicas hide, and are yet to be looked for.
	unsold []number.Range
}

func listHoldings(ctx context.Context, c *client.Client, holder entry.HolderID) (*client.Answer, error) {
	return c.LookupAll(ctx, state.Query{Kind: state.QueryHoldings, Holder: holder, Limit: state.MaxLimit})
}

func numbersOf(holdings []state.Holding) (ranges []number.Range) {
	for _, h := range holdings {
		ranges = append(ranges, h.Range)
	}
	return ranges
}

// isFresh reports whether the list was made after the recovery that is owed one.
func (l *listing) isFresh() bool { return l.owed != nil && l.answer.Head.Number.Epoch >= l.owed.Epoch }

// isAhead reports whether the list that is owed only waits for the watch to read as far.
func (l *listing) isAhead(next uint64) bool { return l.isFresh() && next < l.answer.Head.Tree.Size }

// regain follows the numbers that a recovery has given back. If the replicas
// do not list them yet, the watch reads on, and the next turn asks again.
func (w *watcher) regain(ctx context.Context) {
	recovery := w.latestRecovery()
	if recovery == nil || recovery.Epoch <= w.listing.answer.Head.Number.Epoch {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, holdEventsFor)
	defer cancel()
	answer, err := listHoldings(ctx, w.client, w.subject.id)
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
	w.listing.answer, w.listing.failed = answer, false
}

// markHeld has the holdings mark events. Those after the last recovery go by its list, if that is at hand.
func (w *watcher) markHeld(ctx context.Context, events []Event) {
	w.holdings.rewind(events)
	since := 0
	for i, e := range events {
		if e.record != nil {
			since = i + 1
			w.listing.owed, w.listing.moves = e.record, nil
		}
	}
	w.holdings.mark(events[:since])
	w.relist(ctx, events[since:])
	w.holdings.mark(events[since:])
}

// relist gives the holdings the list that a recovery is owed, once the watch has read up to that list. The
// registry may have fallen again by then, and a theft may be logged at any time after the state was altered,
// so numbers that the list lacks stay the holder's, and are named. An undone purchase excuses none: the holder
// may have another title, which a replica can hide. unmarked are the events that the holdings have yet to see.
func (w *watcher) relist(ctx context.Context, unmarked []Event) {
	l, h := &w.listing, w.holdings
	if l.owed == nil {
		return
	}
	for _, e := range unmarked {
		if e.change.Op.Code() == entry.CodeTransfer {
			l.moves = append(l.moves, e)
		}
	}
	if !l.isFresh() || l.isAhead(w.next) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, holdEventsFor)
	defer cancel()
	if w.settleTransfers(ctx) != nil { // the revisions, which need the same verdicts, tell of that
		return
	}
	r := relisting{index: l.owed.Head.Size, listed: h.workBack(numbersOf(l.answer.Holdings), l.answer.Head.Tree.Size, l.moves)}
	explained := number.Union(slices.Concat(r.listed, numbersOf(l.answer.Holdings), h.stolenBefore(r.index))...)
	r.bought = without(h.undonePurchases(r.index), r.listed)
	unlisted := without(number.Union(slices.Concat(h.heldBefore(r.index), r.bought)...), explained)
	if len(unlisted) > 0 {
		w.options.Trouble(fmt.Errorf("since the recovery at entry %d the registry does not list %s as the holder's, but changes to those are still flagged, as an intruder can alter that list: "+
			"if your own records show that the recovery undid your only title to them, take them out of the position: put %q right after its +",
			r.index, formatRanges(unlisted), "-"+strings.ReplaceAll(formatRanges(unlisted), ",", ",-")+","))
	}
	h.relistings = append(h.relistings, r)
	h.replay()
	l.owed, l.moves = nil, nil
}

// settleTransfers learns what the latest recovery made of the holder's transfers that the watch has read.
func (w *watcher) settleTransfers(ctx context.Context) error {
	transfers := slices.Clone(w.holdings.transfers)
	err := w.judge(ctx, transfers)
	if err != nil {
		return err
	}
	w.holdings.transfers = transfers
	w.holdings.replay()
	return nil
}

// skipped returns the numbers of a transfer that a recovery has set aside.
func skipped(e *Event, op *entry.Transfer) []number.Range { return op.Range.Without(applied(e, op)) }

// noteRevised takes a change that is reported again.
func (l *listing) noteRevised(h *holdings, e *Event) {
	if op := h.transferIn(e); op != nil && op.From == h.holder {
		l.unsold = append(l.unsold, skipped(e, op)...)
	}
}

// warnOfUnreturned names the numbers that the watch has not counted as the holder's although their sale was undone.
// They may have been stolen again before the registry was asked for its list.
func (w *watcher) warnOfUnreturned() {
	if w.listing.failed || len(w.listing.unsold) == 0 {
		return
	}
	counted := number.Union(slices.Concat(w.holdings.everHeld(), numbersOf(w.listing.answer.Holdings))...)
	unreturned := without(number.Union(w.listing.unsold...), counted)
	w.listing.unsold = nil
	if len(unreturned) == 0 {
		return
	}
	recovery := w.latestRecovery()
	from := Position{Epoch: recovery.Epoch, Next: recovery.Head.Size, Holder: w.subject.id.String(), Held: formatRanges(unreturned)}
	w.options.Trouble(fmt.Errorf("the recovery undid a sale of %s (or the replicas hide that sale), but the registry does not list those as the holder's, so they are not watched: "+
		"if they should be, watch from %s", from.Held, from))
}
