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

// staleCheckpoints is more than a witness can cosign between a change's admission and its round, however it lags. A leader makes
// one such call at a time, with its newest note. So those are the last saved round, the open ones, and one held-up call for each replica.
const staleCheckpoints = 10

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
	if a.witnesses.From > 0 { // a monitor asks only for its newest rounds, and the earlier ones can be of any length
		a.witnesses, a.heard = snapshots.From(a.witnesses.Client, a.witnesses.Chain, 0), nil
	}
	if a.heard == nil {
		a.heard = new(a.witnesses.Quorum(ctx))
	}
	a.round, a.answer = a.heard.Around(index), a.heard.CosignedSince(staleCheckpoints, index)
	if saved := a.lastSaved(); saved.After(a.answer) {
		a.answer = saved
	}
	return a.answer
}

// lastSaved returns a time before which the round ahead of the open ones was not saved, or zero.
// That is the closer bound, but it takes a whole quorum of true answers, which liars can deny it in an outage.
func (a *admissions) lastSaved() time.Time {
	saved := a.round
	for range openRounds + 1 {
		size := saved.Reached()
		if size == 0 {
			return time.Time{}
		}
		saved = a.heard.Around(size - 1)
	}
	return saved.Sure().After
}
