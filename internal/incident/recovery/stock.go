package recovery

import (
	"context"
	"fmt"

	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/trust"
)

// checkFenceCanBeAnswered refuses to stop writes that could not be resumed. Stock witnesses cosign
// and cannot answer a fence, so with them a quorum may be up for writes and not for a recovery.
// If too few are up even for writes, a fence stops nothing, and its answers add up over runs.
func (r *recovery) checkFenceCanBeAnswered(ctx context.Context) error {
	e := r.Chain.Current()
	witnesses, stock := e.Config.Witnesses, 0
	for _, w := range witnesses.Members {
		if w.Stock {
			stock++
		}
	}
	if stock == 0 || r.FenceAnyway {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	poll := cosigners.Ask(ctx, witnesses.Members, func(ctx context.Context, w trust.Cosigner) (gate.Status, error) {
		return cosigners.StatusBeforeFence(ctx, r.Client, r.Chain, w)
	})
	poll.Wait(func() bool { return cosigners.Quorum(e, poll.Replies) }, 0)
	// A question that was cut short looks like one that nobody answered.
	if err := ctx.Err(); err != nil {
		return err
	}
	cosigning := stock
	for _, status := range poll.Replies {
		if status.Epoch < e.Number || status.Epoch == e.Number && !status.Fenced {
			cosigning++
		}
	}
	lacking := witnesses.Quorum - len(poll.Replies)
	if lacking <= 0 || cosigning < witnesses.Quorum {
		return nil
	}
	return &findings.Refusal{
		Cause: findings.NoQuorum,
		Reason: fmt.Sprintf("nothing was fenced, since only %d witnesses that can answer a fence replied, and a recovery needs %d: the %d stock ones count for writes alone",
			len(poll.Replies), witnesses.Quorum, stock),
		WayOn: fmt.Sprintf("Bring %d more online, with disks that take writes, and run again. To stop an intruder's writes now, add --fence-anyway: all writes then stay stopped until those have answered.", lacking),
	}
}
