package audit

import (
	"context"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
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

// lapsed returns the indexes, from first on, of the applied transfers that an honest
// witness did not see until they had lapsed. It counts those that too few witnesses date.
func (t *timeline) lapsed(ctx context.Context, r *replay.Result, first uint64) (lapsed map[uint64]bool, undated int) {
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
			return lapsed, len(transfers)
		}
		before, _ := b.vouched(b.last)
		firstSeen := sync.OnceValue(func() time.Time { return t.firstSeen(ctx, last) })
		transfers = slices.DeleteFunc(transfers, func(e expiry) bool {
			if !when.Before.IsZero() && !rules.HasLapsed(e.op, when.Before) {
				return true
			}
			if e.index < before.Tree.Size {
				return false // it is in an earlier checkpoint, which the next turn dates
			}
			lapsed[e.index] = rules.HasLapsed(e.op, when.After) || rules.HasLapsed(e.op, firstSeen())
			return true
		})
	}
	return lapsed, 0
}

// firstSeen returns a time before which an honest witness had not seen the entry at
// index, or zero. It dates an entry that came after the log had been idle.
func (t *timeline) firstSeen(ctx context.Context, index uint64) time.Time {
	b := t.poll(ctx, func(ctx context.Context, w trust.Cosigner) (b bracket, err error) {
		// A witness thins none of its last few thousand checkpoints. With more after
		// the entry than one reply shows, the first to hold it may be gone.
		later, err := t.retained(ctx, w, index+1, checkpoint.MaxSize, cosign.MaxRetained)
		if len(later) > 0 && len(later) < cosign.MaxRetained && t.inHead(later[0]) {
			b.next = &later[0]
		}
		return b, err
	})
	slices.SortFunc(b.next, func(x, y cosign.Retained) int { return y.Time.Compare(x.Time) })
	seen, _ := b.vouched(b.next)
	return seen.Time
}
