package watch

import (
	"context"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/spans"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// contested returns the unlisted numbers that a transfer has moved since the recovery, less those
// that the holder had only by a purchase that was set aside. What is not shown leaves more to be flagged.
func (w *watcher) contested(ctx context.Context, unlisted []number.Range) []number.Range {
	var moved, undone []number.Range
	recovery := w.listing.owed
	shown, since := map[uint64]bool{}, recovery.Head.Size
	isTransfer := func(e *Event) bool { return e.change.Op.Code() == entry.CodeTransfer }
	for _, move := range w.listing.moves {
		r, _ := entry.Addresses(move.change.Op)
		if len(spans.Overlapping(unlisted, r)) == 0 {
			continue
		}
		moved = append(moved, r)
		transfers := search{about: history.Subject{Range: r}, before: recovery.Head.Size, keep: isTransfer}
		if transfers.run(ctx, w.client, recovery) != nil {
			continue
		}
		lost, from := w.undonePurchases(ctx, r, transfers.found)
		undone, since = append(undone, lost...), min(since, from)
		for _, e := range transfers.found {
			shown[e.Index] = true
		}
	}
	if len(undone) == 0 {
		return moved
	}
	// The replicas may be the intruder's, and leave a later purchase or an undone sale out of a history. A mirror cannot.
	undone = number.Union(undone...)
	log := reader{http: w.http, subject: &subject{id: w.subject.id, numbers: undone}, chain: w.chain, next: since}
	logged, err := log.read(ctx, w.quickest, recovery.Head)
	if err != nil {
		return moved
	}
	var hidden []number.Range
	for _, e := range logged {
		if op, ok := e.change.Op.(*entry.Transfer); ok && !shown[e.Index] {
			hidden = append(hidden, op.Range)
		}
	}
	return without(moved, without(undone, number.Union(hidden...)))
}

// undonePurchases returns the part of r that the holder bought, and would not have without purchases
// that were set aside. transfers are all those of r, newest first.
// since is no later than the stamps of those purchases, and than what any transfer relied on.
func (w *watcher) undonePurchases(ctx context.Context, r number.Range, transfers []Event) (undone []number.Range, since uint64) {
	// kept is what the holder has all the same, and bought is what only such purchases gave it.
	var kept, bought spans.Map[bool]
	since = w.listing.owed.Head.Size
	for _, e := range slices.Backward(transfers) {
		op := e.change.Op.(*entry.Transfer)
		for _, part := range applied(&e, op) {
			kept.Set(part, op.To == w.subject.id)
			bought.Set(part, false)
		}
		if e.Verdict == nil {
			continue
		}
		if len(e.Verdict.ReliedOn) > 0 {
			since = min(since, e.Verdict.ReliedOn[0])
		}
		switch {
		case op.From == w.subject.id: // imported numbers have no purchase that shows them to be kept
			for _, part := range without(skipped(&e, op), rangesOf(&bought)) {
				kept.Set(part, true)
			}
		case op.To == w.subject.id && w.agreedTo(ctx, &e):
			for _, part := range without(skipped(&e, op), rangesOf(&kept)) {
				bought.Set(part, true)
				since = min(since, e.change.Stamp.Seen, e.Index)
			}
		}
	}
	// The history of r does not have all the transfers of other numbers.
	return r.Without(r.Without(spans.Overlapping(number.Union(rangesOf(&bought)...), r))), since
}

// agreedTo reports whether a purchase that was set aside was the holder's own doing, or the trustees'.
// An intruder can log a gift of numbers that the holder already has, or an old purchase again.
func (w *watcher) agreedTo(ctx context.Context, e *Event) bool {
	if e.Verdict.Class == verdict.Superseded || w.contacts.complete(ctx, w.client) != nil {
		return false
	}
	signers := slices.Clone(e.Signers)
	for _, record := range w.chain.Records(1) {
		for _, theft := range record.Ruling.Stolen {
			if e.Index >= theft.From && !slices.Contains(theft.Except, e.Index) {
				signers = slices.DeleteFunc(signers, func(key sig.PublicKey) bool { return key == theft.Key })
			}
		}
	}
	ring := w.contacts.keyringAt(e.Index)
	return ring.Has(signers) || e.order && ring.LastResort()
}
