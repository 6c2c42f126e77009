package attendance

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

// Each look asks every cosigner, so looks are rare until the end is near.
const slowLook, quickLook = 15 * time.Second, 500 * time.Millisecond

// An End finds out that an epoch has a successor. It needs no mailbox, and a record cannot be forged.
type End struct {
	// Next gives a chain that is longer.
	Next <-chan *trust.Chain
	// Hurry says that it may come at any moment.
	Hurry func()
}

// WatchForEnd asks the cosigners until ctx ends. An epoch that isFenced already may have ended long ago, unknown to all but
// one cosigner or the nodes at urls. So those are heard out once, beside the other looks.
func WatchForEnd(ctx context.Context, client *cosign.Client, chain *trust.Chain, isFenced bool, urls []string) *End {
	next, hurried := make(chan *trust.Chain, 2), make(chan struct{})
	hasEnded := func() bool {
		// Its error is that the chain may not be the newest, as at any time after a fence.
		longer, _, _ := cosigners.LearnAfterFence(ctx, client, chain, 0, urls)
		isLonger := longer.Current().Number > chain.Current().Number
		if isLonger {
			next <- longer
		}
		return isLonger
	}
	if isFenced {
		go hasEnded()
	}
	go func() {
		for pause, hurry := slowLook, hurried; !mayHaveEnded(ctx, client, chain) || !hasEnded(); {
			select {
			case <-ctx.Done():
				return
			case <-hurry:
				pause, hurry = quickLook, nil
			case <-time.After(pause):
			}
		}
	}()
	return &End{Next: next, Hurry: sync.OnceFunc(func() { close(hurried) })}
}

// mayHaveEnded waits only for a quorum. In a fenced epoch, Learn would wait out a cosigner that is frozen.
func mayHaveEnded(ctx context.Context, client *cosign.Client, chain *trust.Chain) bool {
	ctx, cancel := context.WithTimeout(ctx, slowLook)
	defer cancel()
	e := chain.Current()
	poll := cosigners.Statuses(ctx, client, chain, e.Config.Cosigners())
	poll.Wait(func() bool { return cosigners.Quorum(e, poll.Replies) }, 0)
	isLater := func(s gate.Status) bool { return s.Epoch > e.Number }
	return !cosigners.Quorum(e, poll.Replies) || slices.ContainsFunc(slices.Collect(maps.Values(poll.Replies)), isLater)
}

// AwaitOpening reports whether a quorum of witnesses comes to hold a checkpoint of the chain's newest epoch, before ctx ends.
// The mirrors show none until the replicas serve, which is no trustee's affair.
func AwaitOpening(ctx context.Context, client *cosign.Client, chain *trust.Chain) bool {
	e := chain.Current()
	for again := true; again; again = sleep.For(ctx, quickLook) {
		asking, cancel := context.WithTimeout(ctx, slowLook)
		poll, holders := cosigners.Statuses(asking, client, chain, e.Config.Witnesses.Members), map[string]bool{}
		isOpen := func() bool {
			for name, status := range poll.Replies {
				if last, err := status.Last(e); err == nil && last != e.Record.Head || status.Epoch > e.Number {
					holders[name] = true
				}
			}
			return cosigners.Quorum(e, holders)
		}
		poll.Wait(isOpen, 0)
		if cancel(); isOpen() {
			return true
		}
	}
	return false
}
