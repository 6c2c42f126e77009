package faults

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/node/replica/operator"
)

// oldLogCommands is enough for each replica to compact its Raft log, and more than
// a new log gains while the drill waits for the cluster to heal.
const oldLogCommands = 1200

// oldRaftLogs lets a majority with empty disks go on alone, and then brings back the
// rest, whose Raft logs are far longer than the new one, as they are after months of service.
func (r *run) oldRaftLogs() (activeFault, error) {
	c := r.cluster
	if err := errors.Join(r.bringBack(), r.heal()); err != nil {
		return activeFault{}, err
	}
	if err := r.ageRaftLogs(); err != nil {
		return activeFault{}, err
	}
	if err := r.crash(c.Replicas...); err != nil {
		return activeFault{}, err
	}
	r.sleep(roundsEnd)
	if !r.mirrorsHoldAll() {
		return activeFault{}, errors.Join(skipped("a round was open"), r.starter(c.Replicas...)())
	}
	nodes := r.some(c.Replicas, len(c.Replicas))
	emptied, kept := nodes[:len(nodes)/2+1], nodes[len(nodes)/2+1:]
	for _, n := range emptied {
		if err := os.RemoveAll(n.Dir); err != nil {
			return activeFault{}, err
		}
	}
	return activeFault{names(emptied) + " empty", func() error {
		if err := r.starter(emptied...)(); err != nil {
			return err
		}
		if !r.load.Calm(r.ctx) {
			return errStuck
		}
		if err := errors.Join(r.starter(kept...)(), r.heal()); err != nil {
			return err
		}
		return r.keepOldDisks()
	}}, nil
}

// ageRaftLogs commits commands that change nothing: each resumes transfers that are not paused.
func (r *run) ageRaftLogs() error {
	leader := r.leader()
	if leader == nil {
		return noVictim
	}
	replica, err := r.dialAsOperator(leader[0])
	if err != nil {
		return err
	}
	defer replica.Close()
	var committed atomic.Int32
	var calls errgroup.Group
	calls.SetLimit(50) // each waits for the open round
	for range oldLogCommands {
		calls.Go(func() error {
			if _, err := replica.Pause(r.ctx, operator.Pausing{}); err == nil {
				committed.Add(1)
			}
			return r.ctx.Err()
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	if n := committed.Load(); n < oldLogCommands { // as after an election
		return skipped(fmt.Sprintf("only %d of %d commands aged the logs", n, oldLogCommands))
	}
	return nil
}
