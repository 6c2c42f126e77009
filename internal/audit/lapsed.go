package audit

import (
	"context"
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
)

// An expiry is a transfer that had to be logged by some time.
type expiry struct {
	index uint64
	op    *entry.Transfer
}

// witnessed is the timeline of all the witnesses, for a follower, which has no head.
func (a *Auditor) witnessed() *timeline {
	return &timeline{client: a.Client, chain: a.Chain, witnesses: a.Chain.Current().Config.Witnesses.Members}
}

// undated counts the transfers that too few witnesses date, and among them those
// that more answers could date.
type undated struct{ all, unanswered int }

func (u *undated) add(count int, unanswered bool) {
	u.all += count
	if unanswered {
		u.unanswered += count
	}
}

// lapsed returns the indexes, from first on, of the applied transfers that no honest witness
// is shown to have seen before they lapsed. It counts those that too few witnesses date.
func (t *timeline) lapsed(ctx context.Context, r *replay.Result, first uint64) (lapsed map[uint64]bool, left undated) {
	var transfers []expiry
	now := time.Now()
	for remark := range r.Remarks(first) {
		if !remark.Expires {
			continue
		}
		op := remark.Action().Change.Op.(*entry.Transfer)
		if rules.HasLapsed(op, now) {
			transfers = append(transfers, expiry{remark.Index, &entry.Transfer{Expires: op.Expires}})
		}
	}
	// Time only goes forward in the log, so dating the last transfer clears all those
	// that expire later still. Transfers logged well before they lapse cost few questions.
	lapsed = map[uint64]bool{}
	for len(transfers) > 0 {
		last := transfers[len(transfers)-1].index
		b := t.around(ctx, last)
		when := b.period()
		if when.After.IsZero() && when.Before.IsZero() {
			left.add(len(transfers), t.wentUnanswered(b))
			return lapsed, left
		}
		before, _ := b.vouched(b.last)
		transfers = slices.DeleteFunc(transfers, func(e expiry) bool {
			switch timing := timingOf(e.op, when); {
			case timing == inTime:
			case e.index < before.Tree.Size:
				return false // it is in an earlier checkpoint, which the next turn dates
			case timing == perhapsLate:
				lapsed[e.index] = true
			default:
				// Witnesses that saw the log before the transfer did not join since. If too few show
				// it after, some are silent or lie, however many have answered.
				left.add(1, t.wentUnanswered(b) || !when.After.IsZero())
			}
			return true
		})
	}
	return lapsed, left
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
