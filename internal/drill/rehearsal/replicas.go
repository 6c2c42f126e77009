package rehearsal

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/sig"
)

// The ways for the new replicas to get their seed.
const (
	// ReplicasAfter starts them once `cadastre recover` has ended.
	ReplicasAfter = "after"
	// ReplicasWaiting starts them before the clock, to wait for the recovery's own seed directory.
	ReplicasWaiting = "waiting"
	// ReplicasDelivered is the same, but each gets a copy through its port, as on a separate machine.
	ReplicasDelivered = "delivered"
)

func (r *run) replicasWait() bool {
	return r.Machines.replicasAreRemote() || r.Replicas != "" && r.Replicas != ReplicasAfter
}

// startWaitingReplicas returns once they wait, with the flags that the recovery needs for them.
func (r *run) startWaitingReplicas(ctx context.Context, a *attempt) (flags []string, err error) {
	if r.Machines.replicasAreRemote() {
		return r.awaitRemoteReplicas(ctx)
	}
	if !r.replicasWait() {
		return nil, nil
	}
	if r.Replicas != ReplicasWaiting && r.Replicas != ReplicasDelivered {
		return nil, fmt.Errorf("replicas cannot be %q: say %s, %s or %s", r.Replicas, ReplicasAfter, ReplicasWaiting, ReplicasDelivered)
	}
	seed := filepath.Join(a.dir, "seed")
	if r.Replicas == ReplicasDelivered {
		seed = ""
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := r.cluster.ReplaceWithWaitingReplicas(ctx, seed, a.logKeyFile); err != nil {
		return nil, err
	}
	for _, n := range r.cluster.Replicas {
		if err := r.awaitListener(ctx, n, n.Peer); err != nil {
			return nil, err
		}
		key, err := sig.ReadKeyFile(n.Key)
		if err != nil {
			return nil, err
		}
		if r.Replicas == ReplicasDelivered {
			flags = append(flags, "--deliver", key.Public().String()+"@"+n.Peer)
		}
	}
	return flags, nil
}

// awaitListener fails if the node exits first.
func (r *run) awaitListener(ctx context.Context, n *cluster.Node, address string) error {
	for !listens(address) {
		if !r.cluster.Running(n) || !sleep.For(ctx, 20*time.Millisecond) {
			return fmt.Errorf("%s does not listen at %s:\n%s", n.Name, address, n.LogTail())
		}
	}
	return nil
}

func listens(address string) bool {
	conn, err := net.DialTimeout("tcp", address, time.Second)
	return err == nil && conn.Close() == nil
}
