package witness

import (
	"context"
	"time"

	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
)

// The floor that a start finds may be a lost round, which stranded witnesses still list.
// No later checkpoint extends that, so the node would be stranded with them.

// The pause between surveys grows, since each costs a call to every witness.
const firstFloorPause, lastFloorPause = 5 * time.Second, time.Minute

// ReviewFloor runs after Relearn, until the store has met its floor or ctx ends.
// While checkpoints are refused, it looks for a later one that a quorum has signed.
func (s *Store) ReviewFloor(ctx context.Context, client *cosign.Client) {
	pauses := retry.Doubling(firstFloorPause, lastFloorPause)
	for pause := pauses.Next(); sleep.For(ctx, pause); {
		if g := s.State(); !g.HasFloor() {
			return
		}
		if !s.refused.Swap(false) {
			continue
		}
		pause = pauses.Next()
		heard := s.hearAll(ctx, client)
		s.mu.Lock()
		s.gate.RaiseFloor(heard)
		s.mu.Unlock()
	}
}

// hearAll does not stop at a quorum of answers, since the stranded witnesses may be the quickest.
func (s *Store) hearAll(ctx context.Context, client *cosign.Client) gate.Survey {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	chain := s.Chain()
	witnesses := chain.Current().Config.Witnesses.Members
	poll := cosigners.Statuses(ctx, client, chain, witnesses)
	poll.Wait(func() bool { return false }, 0)
	heard := gate.Survey{}
	for _, w := range witnesses {
		if status, ok := poll.Replies[w.Name]; ok {
			heard[w.Key] = status
		}
	}
	return heard
}
