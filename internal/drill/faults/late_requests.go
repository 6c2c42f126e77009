package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/faults/traffic"
	"meridian.example/cadastre/internal/drill/promises"
	"meridian.example/cadastre/internal/drill/seeded"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/sig"
)

func (r *run) dialAsOperator(n *cluster.Node) (*operator.Client, error) {
	replicaKey, err := sig.ReadKeyFile(n.Key)
	if err != nil {
		return nil, err
	}
	operatorKey, err := sig.ReadKeyFile(r.cluster.Keys.Operator)
	if err != nil {
		return nil, err
	}
	return operator.Dial(operatorKey, peer.Member{Key: replicaKey.Public(), Addr: n.Peer})
}

// lateRequest keeps an operator's release back, as a silent link would, until a later hold is confirmed. It
// delivers the release then, and again after the leader's restart. The hold is on a key that the load never uses.
func (r *run) lateRequest() (activeFault, error) {
	nodes := r.some(r.free(r.cluster.Replicas), 1)
	if nodes == nil {
		return activeFault{}, noVictim
	}
	replica, err := r.dialAsOperator(nodes[0])
	if err != nil {
		return activeFault{}, err
	}
	defer replica.Close()
	late := operator.Holding{What: "key:" + seeded.KeyAt(r.scratch).Public().String()}
	if err := r.insist(func(ctx context.Context) (err error) {
		if late.Ticket, err = replica.Ticket(ctx); err == nil {
			_, err = replica.Hold(ctx, operator.Holding{What: late.What, Reason: "a drill", For: 24 * time.Hour})
		}
		return err
	}); err != nil {
		return activeFault{}, err
	}
	request, _ := json.Marshal(late)                          // none of its types can fail
	_, _ = replica.Call(r.ctx, operator.PathRelease, request) // Its sender has gone.
	leader := r.leader()
	if err := errors.Join(r.crash(leader...), r.starter(leader...)(), r.heal()); err != nil {
		return activeFault{}, err
	}
	_, _ = replica.Call(r.ctx, operator.PathRelease, request)
	if err := r.insist(func(ctx context.Context) error {
		_, status, err := r.awaitLeader(ctx)
		if err != nil || !status.Serving || status.Problem != "" {
			return errors.Join(errors.New("no leader knows the holds"), err)
		}
		if !slices.ContainsFunc(status.Holds, func(h api.Hold) bool { return h.What() == late.What }) {
			return fmt.Errorf("a release that came late has undone the confirmed hold on %s", late.What)
		}
		return nil
	}); err != nil {
		return activeFault{}, err
	}
	return activeFault{detail: "a release, at " + names(nodes)}, r.insist(func(ctx context.Context) error {
		_, err := replica.Release(ctx, late.What)
		return err
	})
}

// insist repeats an operator's call that has no reason to fail for long.
func (r *run) insist(call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(r.ctx, commandLimit)
	defer cancel()
	began := time.Now()
	for err := call(ctx); err != nil; err = call(ctx) {
		if ctx.Err() != nil || time.Since(began) > traffic.Patience {
			r.recorder.Saw(promises.Progress, "with no fault in force: %v", err)
			return errStuck
		}
		r.sleep(200 * time.Millisecond)
	}
	return nil
}
