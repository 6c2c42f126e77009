package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/node/peer"
)

// Machines say what part of a rehearsal runs elsewhere. The operator starts those
// processes. Workers need no more than the flags of `cadastre recover`.
type Machines struct {
	cluster.Spread
	// Deliver names each of Spread.Replicas as KEY@HOST:PORT, and LogKey is the file
	// of the key whose seed they await.
	Deliver []string
	LogKey  string
	// NoDisks gives the recovery none of this machine's copies, since workers have them.
	NoDisks bool
	// StartAt holds the clock until then, so that other machines can time their faults.
	StartAt time.Time
	// Resume goes on from what an interrupted rehearsal left on this machine's disk.
	Resume bool
}

func (m Machines) replicasAreRemote() bool { return len(m.Replicas) > 0 }

func (m Machines) check(twice bool) error {
	if len(m.Deliver) != len(m.Replicas) || m.replicasAreRemote() && m.LogKey == "" {
		return errors.New("replicas on other machines need a --replica and a --deliver each, and the --log-key that they were started with")
	}
	if twice && (m.replicasAreRemote() || m.Resume) {
		return errors.New("a second recovery and --until-whole replace the replicas: leave out --replica and --resume")
	}
	return nil
}

// awaitRemoteReplicas returns once they listen for their seed, with the flags that deliver it.
func (r *run) awaitRemoteReplicas(ctx context.Context) ([]string, error) {
	r.Log.Printf("waiting for the replicas, which need the trust file %s", r.cluster.Trust)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, text := range r.Machines.Deliver {
		replica, err := peer.ParseMember(text)
		if err != nil {
			return nil, err
		}
		for !listens(replica.Addr) {
			if !sleep.For(ctx, 20*time.Millisecond) {
				return nil, fmt.Errorf("nothing listens at %s: start a replica there with --await-seed", replica.Addr)
			}
		}
	}
	return repeated("--deliver", r.Machines.Deliver...), nil
}

// awaitStart holds the clock until the agreed time.
func (r *run) awaitStart(ctx context.Context) {
	if r.Machines.StartAt.IsZero() {
		return
	}
	wait := time.Until(r.Machines.StartAt)
	if wait < 0 {
		r.Log.Printf("the clock starts %.2f s late", -wait.Seconds())
	}
	sleep.For(ctx, wait)
}
