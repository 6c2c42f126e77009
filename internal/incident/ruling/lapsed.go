package ruling

import (
	"context"
	"sync"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
)

// findLapsed gives, by index, the timing of the applied transfers from entry first on. It also reports whether
// more answers could date one that is notDated. It dates only those that have lapsed by now. This machine's clock
// may be slow, so that also goes by witnessed, which returns a time that an honest witness's clock has reached.
func findLapsed(ctx context.Context, witnesses *snapshots.Set, witnessed func() time.Time, r *replay.Result, first uint64, scratch string) (timings *spill.Array[timing], unanswered bool) {
	timings = spill.NewArray[timing](scratch)
	var heard snapshots.Heard
	var b *dating.Brackets
	var when dating.Period
	bracket := func(h snapshots.Heard, index uint64) {
		heard, b = h, h.Around(index)
		when = b.Enclosing()
	}
	now := time.Now()
	witnessed = sync.OnceValue(witnessed)
	for remark := range r.Remarks(first) {
		if !remark.Expires {
			continue
		}
		op := remark.Action().Change.Op.(*entry.Transfer)
		switch {
		case !rules.HasLapsed(op, now) && !rules.HasLapsed(op, witnessed()):
			continue
		case b == nil:
			bracket(witnesses.Enough(ctx), remark.Index)
		case !b.Covers(remark.Index):
			bracket(heard, remark.Index)
		}
		// The quickest witnesses may all have missed that round, and nobody should be refused for haste.
		if !isSettled(heard, b, when, op) {
			bracket(witnesses.Until(ctx, func(h snapshots.Heard) bool {
				b := h.Around(remark.Index)
				return isSettled(h, b, b.Enclosing(), op)
			}), remark.Index)
		}
		if timingOf(op, when) != inTime { // the usual case takes no sorting
			found := timingIn(op, b)
			timings.Set(remark.Index, found)
			unanswered = unanswered || found == notDated && wentUnanswered(heard)
		}
	}
	return timings, unanswered
}

// clockOf returns the time of the witnesses' newest checkpoints, as findLapsed wants it.
func clockOf(ctx context.Context, witnesses *snapshots.Set) func() time.Time {
	return func() time.Time { return witnesses.Most(ctx).Latest() }
}

// wentUnanswered reports whether asking again, with more witnesses up, may tell more.
func wentUnanswered(h snapshots.Heard) bool {
	return h.Complete < min(dating.Enough(h.Group), h.Retaining)
}

// isSettled reports whether no further witness can change the timing of a transfer that b brackets.
func isSettled(h snapshots.Heard, b *dating.Brackets, when dating.Period, op *entry.Transfer) bool {
	timing := timingOf(op, when)
	if timing == inTime || h.Outstanding == 0 {
		return true
	}
	credible := h.Group.Credible()
	if b.Seen(func(at time.Time) bool { return !rules.HasLapsed(op, at) })+h.Outstanding >= credible {
		return false
	}
	if timing == perhapsLate {
		least, most := b.MissedUntilWith(h.Outstanding)
		return rules.HasLapsed(op, least) == rules.HasLapsed(op, most)
	}
	joinedSince := !wentUnanswered(h) && b.Dated()+h.Outstanding < credible
	return joinedSince
}

// A timing is what the witnesses' checkpoints show of a transfer and its expiry.
type timing uint8

const (
	inTime timing = iota
	// notDated includes a transfer in a round that few witnesses cosigned, or from before most of them joined.
	notDated
	// perhapsLate is a transfer around whose expiry the witnesses have thinned their checkpoints. It may be honest, so it raises
	// no alarm. It was saved within rules.LapseMargin of its expiry, unless they were down, or ran 0.18.0 or earlier, which thinned more.
	perhapsLate
	// late is one that an honest witness had not yet seen at its expiry, while too few others can have. A leader
	// refuses a transfer rules.LapseMargin before then, so only an intruder or a stall that long can cause it.
	late
)

// timingIn returns the timing of a transfer that b brackets.
func timingIn(op *entry.Transfer, b *dating.Brackets) timing {
	found := timingOf(op, b.Enclosing())
	if found == perhapsLate && rules.HasLapsed(op, b.MissedUntil()) {
		return late
	}
	return found
}

// timingOf is timingIn by a period alone, which cannot show that a transfer was late.
func timingOf(op *entry.Transfer, logged dating.Period) timing {
	switch {
	case !logged.Before.IsZero() && !rules.HasLapsed(op, logged.Before):
		return inTime
	case logged.After.IsZero(): // witnesses that joined since saw everything late
		return notDated
	case !logged.Before.IsZero() || rules.HasLapsed(op, logged.After):
		return perhapsLate
	}
	return notDated
}
