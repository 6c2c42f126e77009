package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/cluster"
)

// What can befall one worker during the recovery.
const (
	FaultKill   = "kill"
	FaultFreeze = "freeze"
	// FaultSlow leaves it a tenth of its speed.
	FaultSlow = "slow"
)

// A slow worker runs for one turn in every ten. Turns are far shorter than any
// timeout, so that it seems slow and never silent.
const slowTurn = 5 * time.Millisecond

func (o Options) checkFault() error {
	if o.Storm != 0 && (o.Workers == 0 || o.WorkerFault != "" || o.Machines.replicasAreRemote()) {
		return errors.New("--storm needs --workers, and goes with neither --worker-fault nor --replica")
	}
	if o.WorkerFault == "" {
		return nil
	}
	if !slices.Contains([]string{FaultKill, FaultFreeze, FaultSlow}, o.WorkerFault) {
		return fmt.Errorf("a worker's fault cannot be %.40q: use %s, %s or %s", o.WorkerFault, FaultKill, FaultFreeze, FaultSlow)
	}
	if o.Workers == 0 {
		return errors.New("a worker's fault needs --workers")
	}
	return nil
}

// strikeWorker gives one worker its fault at the chosen moment, until ctx ends.
func (r *run) strikeWorker(ctx context.Context) error {
	if r.WorkerFault == "" || !sleep.For(ctx, r.FaultAfter) {
		return nil
	}
	victim := r.workers[len(r.workers)/2]
	r.Log.Printf("fault: %s %s", r.WorkerFault, victim.Address())
	switch r.WorkerFault {
	case FaultKill:
		return r.cluster.Kill(victim)
	case FaultFreeze:
		return r.cluster.Pause(victim)
	}
	return r.slowDown(ctx, victim)
}

// slowDown leaves a node a tenth of its speed, until ctx ends.
func (r *run) slowDown(ctx context.Context, victim *cluster.Node) error {
	for ctx.Err() == nil {
		if err := r.cluster.Pause(victim); err != nil {
			return err
		}
		sleep.For(ctx, 9*slowTurn)
		if err := r.cluster.Resume(victim); err != nil {
			return err
		}
		sleep.For(ctx, slowTurn)
	}
	return nil
}
