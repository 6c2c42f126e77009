package ruling

import (
	"context"
	"time"

	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
)

// A round that the replicas have committed is saved whenever the cosigners return, so no margin keeps an honest
// transfer from being saved after its expiry. Only the rounds that were saved before it was admitted show that it came late.

// openRounds is the most rounds that a leader has sealed, and not yet saved, while it admits changes to the next.
const openRounds = 2

// admissions tells when entries can have been admitted, from the witnesses' checkpoints.
type admissions struct {
	witnesses *snapshots.Set
	// heard is nil until the witnesses are asked.
	heard *snapshots.Heard
	// round brackets the entry that was last asked about, and answer is the time for it.
	round  *dating.Brackets
	answer time.Time
}

// earliest returns a time before which no honest leader admitted the entry at index, or zero.
// A checkpoint that the witnesses have thinned away only makes it earlier.
func (a *admissions) earliest(ctx context.Context, index uint64) time.Time {
	if a.round != nil && a.round.Covers(index) {
		return a.answer
	}
	a.round, a.answer = a.around(ctx, index), time.Time{}
	saved := a.round
	for range openRounds + 1 {
		size := saved.Reached()
		if size == 0 {
			return a.answer
		}
		saved = a.around(ctx, size-1)
	}
	a.answer = saved.Sure().After
	return a.answer
}

func (a *admissions) around(ctx context.Context, index uint64) *dating.Brackets {
	if index < a.witnesses.From { // a monitor asks only for its newest rounds
		a.witnesses, a.heard = snapshots.From(a.witnesses.Client, a.witnesses.Chain, index), nil
	}
	if a.heard == nil {
		a.heard = new(a.witnesses.Quorum(ctx))
	}
	return a.heard.Around(index)
}
