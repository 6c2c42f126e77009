package attendance

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/trust"
)

// Each look asks many cosigners, so looks are rare until the end is near.
const slowLook, quickLook = 15 * time.Second, 500 * time.Millisecond

// mostLookedAt is how many witnesses one look asks. Each sends the whole record once there is one, and the next look draws others.
const mostLookedAt = 48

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
// It asks for later records, which takes next to no bytes. A status takes 4 kB, of a link that the log needs.
func mayHaveEnded(ctx context.Context, client *cosign.Client, chain *trust.Chain) bool {
	ctx, cancel := context.WithTimeout(ctx, slowLook)
	defer cancel()
	e := chain.Current()
	witnesses := slices.Clone(e.Config.Witnesses.Members)
	isEnough := func(replies map[string]bool) bool { return cosigners.Quorum(e, replies) }
	if len(witnesses) > mostLookedAt {
		rand.Shuffle(len(witnesses), func(i, j int) { witnesses[i], witnesses[j] = witnesses[j], witnesses[i] })
		witnesses, isEnough = witnesses[:mostLookedAt], func(replies map[string]bool) bool { return len(replies) >= mostLookedAt/3 }
	}
	poll := cosigners.Ask(ctx, slices.Concat(witnesses, e.Config.Mirrors.Members), func(ctx context.Context, c trust.Cosigner) (hasLater bool, _ error) {
		bundle, err := client.Statements(ctx, c, chain)
		return len(bundle.Records) > 0, err
	})
	poll.Wait(func() bool { return isEnough(poll.Replies) }, 0)
	return !isEnough(poll.Replies) || slices.Contains(slices.Collect(maps.Values(poll.Replies)), true)
}

// AwaitOpening reports whether a quorum of witnesses comes to hold a checkpoint of the chain's newest epoch, before ctx ends.
// The mirrors show none until the replicas serve, which is no trustee's affair. meanwhile is called after each look that finds no such quorum.
func AwaitOpening(ctx context.Context, client *cosign.Client, chain *trust.Chain, meanwhile func()) bool {
	for pauses := retry.Doubling(quickLook/2, slowLook/3); !IsOpen(ctx, client, chain); {
		if meanwhile(); !pauses.Wait(ctx) {
			return false
		}
	}
	return true
}

// IsOpen is one look of AwaitOpening. A record that has its signatures may never open, if it has a rival.
func IsOpen(ctx context.Context, client *cosign.Client, chain *trust.Chain) bool {
	ctx, cancel := context.WithTimeout(ctx, slowLook)
	defer cancel()
	e := chain.Current()
	poll := cosigners.Ask(ctx, e.Config.Witnesses.Members, func(ctx context.Context, w trust.Cosigner) (struct{}, error) {
		status, err := client.Status(ctx, w, chain)
		if err == nil && status.Epoch > e.Number {
			return struct{}{}, recordAt(ctx, client, w, chain)
		}
		if last, notOurs := status.Last(e); err == nil && (notOurs != nil || last == e.Record.Head) {
			err = errors.New("it has cosigned nothing in that epoch")
		}
		return struct{}{}, err
	})
	spare := len(e.Config.Witnesses.Members) - e.Config.Witnesses.Quorum // Once more have said no, a frozen one is not worth a wait.
	poll.Wait(func() bool { return cosigners.Quorum(e, poll.Replies) || len(poll.Errors) > spare }, 0)
	return cosigners.Quorum(e, poll.Replies)
}

// HasRival reports whether some cosigner shows another record that the trustees have signed for the chain's newest epoch.
func HasRival(ctx context.Context, client *cosign.Client, chain *trust.Chain) bool {
	ctx, cancel := context.WithTimeout(ctx, slowLook)
	defer cancel()
	ask := func(ctx context.Context, c trust.Cosigner) (bool, error) {
		return errors.Is(recordAt(ctx, client, c, chain), trust.ErrOtherRecord), nil
	}
	poll := cosigners.Ask(ctx, chain.Current().Config.Cosigners(), ask)
	isShown := func() bool { return slices.Contains(slices.Collect(maps.Values(poll.Replies)), true) }
	poll.Wait(isShown, 0)
	return isShown()
}

// recordAt returns nil if a cosigner holds the chain's newest record, and trust.ErrOtherRecord if it proves that it holds another.
func recordAt(ctx context.Context, client *cosign.Client, c trust.Cosigner, chain *trust.Chain) error {
	e := chain.Current()
	before := chain.UpTo(e.Number - 1)
	bundle, err := client.Statements(ctx, c, before)
	theirs, _ := before.Salvage(bundle.Records...) // what no trustees signed counts for nothing
	switch held := theirs.Epoch(e.Number); {
	case held == nil:
		return cmp.Or(err, errors.New("it lacks that epoch's record"))
	case held.Digest != e.Digest:
		return trust.ErrOtherRecord
	}
	return nil
}
