package audit

import (
	"context"
	"math"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/spill"
	"meridian.example/cadastre/rules"
)

// mostWaited is how long one audit waits, in all, for the slow witnesses that could yet clear a transfer.
const mostWaited = 5 * time.Minute

// An expiry is a transfer that had to be logged by some time.
type expiry struct {
	index, expires uint64
}

// witnessed is the timeline of all the witnesses, for a follower, which has no head.
func (a *Auditor) witnessed() *timeline {
	return &timeline{client: a.Client, chain: a.Chain, witnesses: a.Chain.Current().Config.Witnesses.Members}
}

// undated counts the transfers that too few witnesses date, and among them those
// that more answers could date.
type undated struct{ all, unanswered int }

func (u *undated) add(unanswered bool) {
	u.all++
	if unanswered {
		u.unanswered++
	}
}

// lapsed marks the indexes, from first on, of the applied transfers that no honest witness
// is shown to have seen before they lapsed. It counts those that too few witnesses date.
func (t *timeline) lapsed(ctx context.Context, r *replay.Result, first uint64, scratch string) (lapsed *spill.Array[bool], left undated) {
	transfers, count := spill.NewArray[expiry](scratch), uint64(0)
	now := time.Now()
	for remark := range r.Remarks(first) {
		if !remark.Expires {
			continue
		}
		op := remark.Action().Change.Op.(*entry.Transfer)
		if rules.HasLapsed(op, now) {
			transfers.Set(count, expiry{remark.Index, op.Expires})
			count++
		}
	}
	// Time only goes forward in the log, so dating the last transfer clears all those
	// that expire later still. Transfers logged well before they lapse cost few questions.
	lapsed = spill.NewArray[bool](scratch)
	var (
		// b brackets the entries from index since on, and seen is the earliest end of any period so far.
		b          brackets
		since      = uint64(math.MaxUint64)
		when, seen Period
	)
	for ; count > 0; count-- {
		e := transfers.Get(count - 1)
		op := &entry.Transfer{Expires: e.expires}
		if timingOf(op, seen) == inTime {
			continue
		}
		// The quickest witnesses may all have missed that round, and nobody should be refused for haste.
		settled := func(b brackets) bool { return t.settles(b, e.index, op) }
		if patient, fresh := t.waited < mostWaited, e.index < since; fresh || patient && !settled(b) {
			began, waited := time.Now(), time.Duration(0)
			if patient {
				b, waited = t.aroundPatiently(ctx, e.index, settled)
			} else {
				b = t.around(ctx, e.index)
			}
			if !fresh { // liars could cause that for every transfer of a flood
				waited = time.Since(began)
			}
			t.waited += waited
			when, since = b.period(), 0
			if !when.After.IsZero() || !when.Before.IsZero() { // or else nothing earlier is dated either
				before, _ := b.vouched(b.last)
				since = before.Tree.Size
			}
			if !when.Before.IsZero() && (seen.Before.IsZero() || when.Before.Before(seen.Before)) {
				seen.Before = when.Before
			}
		}
		switch timingOf(op, when) {
		case inTime:
		case perhapsLate:
			lapsed.Set(e.index, true)
		case notDated:
			// Witnesses that saw the log before the transfer did not join since. If too few show
			// it after, some are silent or lie, however many have answered.
			left.add(t.wentUnanswered(b) || !when.After.IsZero())
		}
	}
	return lapsed, left
}

// settles reports whether no further reply can change the timing of the transfer at index.
// b may bracket a later entry.
func (t *timeline) settles(b brackets, index uint64, op *entry.Transfer) bool {
	mayClear, nearer := b.outstanding, 0
	for _, w := range b.each {
		switch {
		case w.last != nil && w.last.Tree.Size > index:
			nearer++
		case w.next != nil && !rules.HasLapsed(op, w.next.Time):
			mayClear++
		}
	}
	switch when := b.period(); {
	case timingOf(op, when) == inTime:
		return true
	case mayClear+nearer >= t.credible():
		return false
	case timingOf(op, when) == perhapsLate || b.outstanding == 0:
		return true
	default: // They all joined since.
		return !t.wentUnanswered(b) && len(b.last)+b.outstanding < t.credible()
	}
}

// A timing is what the witnesses' checkpoints show of a transfer and its expiry.
type timing int

const (
	notDated timing = iota
	inTime
	// perhapsLate includes a transfer around whose expiry the witnesses have thinned their
	// checkpoints. Only the trustees can tell, which is why a lapsed change is always doubtful.
	perhapsLate
)

func timingOf(op *entry.Transfer, logged Period) timing {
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
