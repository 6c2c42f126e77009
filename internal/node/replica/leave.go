package replica

import (
	"context"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/replica/lead"
)

// leave returns once a leader that was told to stop has seen its changes through, or drainFor has passed.
//
// No new change is admitted while it finishes its rounds, which is long where cosigners are far. It then hands over
// at once, and stays as a follower: the heir finishes the open rounds beside its own, and may need this replica for a majority.
func (l *leader) leave(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, drainFor)
	defer cancel()
	l.stopping.Store(true)
	l.replica.leaving.Store(true)
	if l.roundTimes.Load()[1] > lead.RoundInterval && l.pending() > 0 {
		go func() {
			for again := true; again && l.ctx.Err() == nil; again = sleep.For(ctx, retryPause) {
				l.replica.handover.toAnyFit(ctx, "this replica is stopping")
			}
		}()
	}
	for l.ctx.Err() == nil && l.pending() > 0 && sleep.For(ctx, resendPause) {
	}
	if l.ctx.Err() == nil {
		return
	}
	for open := l.line.Load().tip().size(); (l.savedSize() < open || l.replica.owed.Load() > 0) && sleep.For(ctx, resendPause); {
	}
}
