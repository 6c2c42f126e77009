package watch

import (
	"math"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/spans"
	"meridian.example/cadastre/number"
)

// holdings says which numbers were the holder's at each point of a watch. Only then was
// a change to them the holder's to sign. Where that is in doubt they count as the holder's.
type holdings struct {
	holder entry.HolderID
	// atStart is what the holder had at the watch's first entry. Until the watch has caught up
	// with heldAt, the size of the log when it began, it is what the holder had there.
	atStart []number.Range
	heldAt  uint64
	// stolen is the part of atStart that an earlier watch saw taken.
	stolen []number.Range
	// carried is what an earlier watch knew the holder to have. It counts whatever the registry shows.
	carried []number.Range
	// sold are the sales that earlier watches read.
	sold []sale
	// relistings are in order, with one for each recovery after which the numbers were listed again.
	relistings []relisting
	// transfers are those to or from the holder since, and now is what they lead to.
	transfers []Event
	now       spans.Map[bool]
}

// A relisting is what a recovery left the holder. It may have undone sales that the watch never saw.
type relisting struct {
	// index is the recovery's entry, and listed is what the registry shows the holder to have had there.
	index  uint64
	listed []number.Range
	// bought are the numbers whose purchase the watch read, and the recovery undid.
	bought []number.Range
}

func newHoldings(holder entry.HolderID, held []number.Range, heldAt uint64) *holdings {
	h := &holdings{holder: holder, atStart: held, heldAt: heldAt}
	h.replay()
	return h
}

// mark sets NotHeld, in place of Foreign, on changes to numbers that were another's
// at the time. The events are the next in order, and have their Foreign set.
func (h *holdings) mark(events []Event) {
	for i := range events {
		e := &events[i]
		switch {
		case e.record != nil:
			// Whatever lies beyond it is of a branch that was given up.
			h.transfers = slices.DeleteFunc(h.transfers, func(t Event) bool { return t.Index >= e.Index })
			h.relistings = slices.DeleteFunc(h.relistings, func(r relisting) bool { return r.index >= e.Index })
			h.replay()
		case h.transferIn(e) != nil:
			h.transfers = append(h.transfers, *e)
			h.take(e)
		case e.about.Range.Valid() && !h.holdsAny(e.about.Range):
			e.Foreign, e.NotHeld = false, true
		}
	}
}

// rewind works back to what the holder had at the start, and comes before mark. A watch reads all
// the entries up to heldAt in one step, so they are among the same events.
func (h *holdings) rewind(events []Event) {
	if !slices.ContainsFunc(events, func(e Event) bool { return e.change != nil && e.Index < h.heldAt }) {
		return
	}
	h.atStart = number.Union(slices.Concat(h.workBack(h.atStart, h.heldAt, events), h.stolen)...)
	h.heldAt = 0
	h.replay()
}

// workBack returns what the holder had before some events, from what it had at a size of the log.
func (h *holdings) workBack(held []number.Range, size uint64, events []Event) []number.Range {
	var then holdings
	then.set(held, true)
	for _, e := range slices.Backward(events) {
		op := h.transferIn(&e)
		switch {
		case op == nil || e.Index >= size:
		case op.From == h.holder:
			then.set(applied(&e, op), true)
		case addsNumbers(e.change): // an old one that is logged again must excuse nothing before it
		case !e.Foreign || e.order:
			// Otherwise a forged gift of the holder's own numbers would excuse all that came before it.
			then.set(applied(&e, op), false)
		}
	}
	return number.Union(rangesOf(&then.now)...)
}

// stolenBefore returns the numbers that count as the holder's at an entry although they were moved away.
func (h *holdings) stolenBefore(index uint64) []number.Range {
	var stolen spans.Map[bool]
	for _, r := range h.stolen {
		stolen.Set(r, true)
	}
	for i := 0; i < len(h.transfers) && h.transfers[i].Index < index; i++ {
		e := &h.transfers[i]
		op := h.transferIn(e)
		for _, r := range applied(e, op) {
			stolen.Set(r, op.To != h.holder && !signedAway(e))
		}
	}
	return number.Union(rangesOf(&stolen)...)
}

// heldBefore returns the numbers that are known to count as the holder's at an entry.
func (h *holdings) heldBefore(index uint64) []number.Range {
	if index < h.heldAt { // the registry's list has not been worked back
		return h.carried
	}
	then := holdings{holder: h.holder, atStart: h.atStart, carried: h.carried, relistings: h.relistings, transfers: h.transfers}
	then.replayBefore(index)
	return number.Union(rangesOf(&then.now)...)
}

// undonePurchases returns the numbers whose transfer to the holder before an entry was set aside, and that it has not sold since.
// They may be the holder's all the same: the recovery may also have undone a sale from before the watch, which a replica can hide.
func (h *holdings) undonePurchases(index uint64) []number.Range {
	var then holdings
	for i := 0; i < len(h.transfers) && h.transfers[i].Index < index; i++ {
		e := &h.transfers[i]
		if op := h.transferIn(e); op.To == h.holder {
			then.set(skipped(e, op), true)
		} else if signedAway(e) {
			then.set(applied(e, op), false)
		}
	}
	return number.Union(rangesOf(&then.now)...)
}

// everHeld returns the numbers that have counted as the holder's at some point of the watch.
func (h *holdings) everHeld() []number.Range {
	held := slices.Concat(h.atStart, h.carried)
	for _, r := range h.relistings {
		held = slices.Concat(held, r.listed, r.bought)
	}
	for i := range h.transfers {
		e := &h.transfers[i]
		held = append(held, applied(e, h.transferIn(e))...)
	}
	return number.Union(held...)
}

// inDoubt reports whether a transfer may yet turn out to be the holder's own sale.
func (h *holdings) inDoubt(e Event) bool {
	return h.transferIn(&e).To != h.holder && (e.unsure || e.unchecked || !e.Foreign && e.Standing == history.Unknown)
}

// rejudge settles the transfers that were flagged for want of the holder's past.
func (h *holdings) rejudge(own func(*Event) bool) {
	for i := range h.transfers {
		if e := &h.transfers[i]; e.unsure {
			e.Foreign, e.unsure = !own(e) || e.Dead != "", false
		}
	}
	h.replay()
}

func signedAway(e *Event) bool { return !e.Foreign && !e.unchecked && e.Standing != history.Unknown }

func rangesOf(m *spans.Map[bool]) (ranges []number.Range) {
	for _, family := range number.Families {
		for span := range m.Overlapping(number.Prefix(family, number.Number{}, 0)) {
			if span.Value {
				ranges = append(ranges, span.Range)
			}
		}
	}
	return ranges
}

// transferIn returns the event's transfer, if that is to or from the holder.
// Numbers that are added to the pool count as a transfer to it from nobody.
func (h *holdings) transferIn(e *Event) *entry.Transfer {
	if e.change == nil {
		return nil
	}
	if add, ok := e.change.Op.(*entry.AddNumbers); ok && h.holder == entry.Pool {
		return &entry.Transfer{From: nobody, To: entry.Pool, Range: add.Range}
	}
	op, ok := e.change.Op.(*entry.Transfer)
	if !ok || op.From != h.holder && op.To != h.holder {
		return nil
	}
	return op
}

// nobody is an id that is not the pool's, which is zero.
var nobody = entry.HolderID{1}

func addsNumbers(c *entry.Change) bool { return c.Op.Code() == entry.CodeAddNumbers }

// take follows one transfer. Numbers that the holder did not itself sign away
// still count as its own, so that a thief's changes to them stay foreign.
func (h *holdings) take(e *Event) {
	op := h.transferIn(e)
	if op.To == h.holder {
		h.set(applied(e, op), true)
	} else if signedAway(e) {
		h.set(applied(e, op), false)
	}
}

// applied returns the numbers of a transfer that no recovery has set aside.
func applied(e *Event, op *entry.Transfer) []number.Range {
	switch {
	case e.Verdict == nil:
		return []number.Range{op.Range}
	case e.Verdict.Partly():
		return op.Range.Without(e.Verdict.Skipped)
	}
	return nil
}

func (h *holdings) set(ranges []number.Range, held bool) {
	for _, r := range ranges {
		h.now.Set(r, held)
	}
}

func (h *holdings) holdsAny(r number.Range) bool {
	for span := range h.now.Overlapping(r) {
		if span.Value {
			return true
		}
	}
	return false
}

func (h *holdings) replay() { h.replayBefore(math.MaxUint64) }

// replayBefore sets now to what the holder had just before an entry.
func (h *holdings) replayBefore(end uint64) {
	h.now = spans.Map[bool]{}
	h.set(h.atStart, true)
	h.set(h.carried, true)
	rest := h.transfers
	takeBefore := func(index uint64) {
		for ; len(rest) > 0 && rest[0].Index < index; rest = rest[1:] {
			h.take(&rest[0])
		}
	}
	for _, r := range h.relistings {
		if r.index >= end {
			break
		}
		takeBefore(r.index)
		h.set(r.listed, true)
		h.set(r.bought, true)
	}
	takeBefore(end)
}

// without returns the numbers of ranges that are not in others, which are sorted and disjoint.
func without(ranges, others []number.Range) (rest []number.Range) {
	for _, r := range ranges {
		rest = append(rest, r.Without(spans.Overlapping(others, r))...)
	}
	return rest
}

// settle notes what a recovery made of a transfer.
func (h *holdings) settle(e *Event) {
	if i := slices.IndexFunc(h.transfers, func(t Event) bool { return t.Index == e.Index && t.ID == e.ID }); i >= 0 {
		t := &h.transfers[i]
		changed := t.Standing == history.Unknown || t.Verdict != e.Verdict
		t.Standing, t.Verdict = e.Standing, e.Verdict
		if changed {
			h.replay()
		}
	}
}
