package cosigners

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/store/archive/certificates"
	"meridian.example/cadastre/trust"
)

// learnTimeout is as long as any other question gets, and also bounds the transfer of large records.
const learnTimeout = 20 * time.Second

// A record grows with the witnesses, and each of them sends it. From over manyWitnesses the copies would
// fill a narrow link for longer than learnTimeout. So the mirrors then get a start of up to mirrorsFirst.
const manyWitnesses, mirrorsFirst = 100, 3 * time.Second

// Learn extends a chain with the records that witnesses and mirrors hold. An
// epoch that has a successor is fenced at an honest member of every quorum. That one may have
// been replaced, and so lack the record, so a fence makes it wait for every cosigner. If none has
// the next record, or no quorum replies, it asks the replicas too. Without a quorum, or if a fence
// leaves some unheard, there may be newer records: it then returns what it has, and an error.
func Learn(ctx context.Context, client *cosign.Client, chain *trust.Chain) (*trust.Chain, error) {
	chain, _, err := LearnAfterFence(ctx, client, chain, 0, nil)
	return chain, err
}

// LearnAfterFence is Learn for a caller that has itself fenced an epoch, and keeps writes stopped while
// it waits. That fence is no sign of a successor, so cosigners beyond a quorum get only their Grace.
// It asks the nodes at urls whenever it asks the replicas, and reports how far another's fence has stopped the newest epoch found.
func LearnAfterFence(ctx context.Context, client *cosign.Client, chain *trust.Chain, ownFence uint64, urls []string) (_ *trust.Chain, _ Writes, _ error) {
	return learner{client, certificates.Follow, urls, ownFence, true}.learn(ctx, chain)
}

// LearnPromptly is LearnAfterFence for a caller that stopped writes wait for, whoever has fenced. After a fence too it waits only for
// a quorum. The other cosigners get their Grace, and then so do the replicas. So an epoch that it reports fenced may have a successor.
func LearnPromptly(ctx context.Context, client *cosign.Client, chain *trust.Chain, urls []string) (_ *trust.Chain, _ Writes, _ error) {
	return learner{client, certificates.Follow, urls, 0, false}.learn(ctx, chain)
}

// A learner looks for the newest epoch.
type learner struct {
	client *cosign.Client
	// follow extends a chain from a node that is no cosigner: a replica, or one at urls.
	follow    func(ctx context.Context, chain *trust.Chain, url string) *trust.Chain
	urls      []string
	ownFence  uint64
	isPatient bool
}

func (l learner) learn(ctx context.Context, chain *trust.Chain) (_ *trust.Chain, _ Writes, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	// To cancel a call closes its connection, and the caller's next question would wait for a new one.
	defer func() { time.AfterFunc(Grace, cancel) }()
	for {
		known, e := chain, chain.Current()
		var fenced atomic.Bool
		var holders sync.Map // of the fence, by name
		ask := func(ctx context.Context, c trust.Cosigner) (*trust.Chain, error) {
			ctx, cancel := context.WithTimeout(ctx, learnTimeout)
			defer cancel()
			bundle, err := l.client.Statements(ctx, c, known)
			if err != nil {
				return nil, err
			}
			if e.Number != l.ownFence && bundle.Fence != nil && e.CheckFence(bundle.Fence) == nil {
				holders.Store(c.Name, true)
				fenced.Store(true)
			}
			// A bad record proves nothing about the good ones before it.
			longer, leftOut := known.Salvage(bundle.Records...)
			if longer == known {
				return known, leftOut
			}
			return longer, nil
		}
		if mirrors := e.Config.Mirrors; len(e.Config.Witnesses.Members) > manyWitnesses {
			first := Ask(ctx, mirrors.Members, ask)
			first.waitUntil(func() bool { return len(first.Replies) >= mirrors.Quorum || longest(known, first.Replies) != known }, time.Now().Add(mirrorsFirst))
			if chain = longest(known, first.Replies); chain != known {
				continue
			}
		}
		poll := Ask(ctx, e.Config.Cosigners(), ask)
		var grace time.Duration
		if e.Number == l.ownFence {
			grace = Grace
		}
		isSettled := func() bool {
			return Quorum(e, poll.Replies) && (!fenced.Load() || longest(known, poll.Replies) != known)
		}
		if l.isPatient {
			poll.Wait(isSettled, grace)
		} else {
			poll.WaitUnless(isSettled, func() bool { return Quorum(e, poll.Replies) }, Grace)
		}
		chain = longest(known, poll.Replies)
		if chain == known && e.Number != l.ownFence && (fenced.Load() || !Quorum(e, poll.Replies)) {
			wait := elsewhereWait
			if !l.isPatient && Quorum(e, poll.Replies) {
				wait = Grace
			}
			chain = l.learnElsewhere(ctx, known, wait)
		}
		if chain != known {
			continue
		}
		writes := WritesIn(e, func(c trust.Cosigner) bool { _, holds := holders.Load(c.Name); return holds })
		if !Quorum(e, poll.Replies) {
			return chain, writes, fmt.Errorf("%w, so epoch %d may not be the newest", ErrNoQuorum, e.Number)
		}
		if unheard := len(e.Config.Cosigners()) - len(poll.Replies); l.isPatient && writes != Unfenced && unheard > 0 {
			return chain, writes, fmt.Errorf("epoch %d is fenced and %d cosigners did not reply, so it may not be the newest", e.Number, unheard)
		}
		return chain, writes, nil
	}
}

// ErrNoQuorum is in Learn's error if it heard too few to tell anything.
var ErrNoQuorum = errors.New("no quorum of witnesses replied")

func longest(chain *trust.Chain, replies map[string]*trust.Chain) *trust.Chain {
	for _, other := range replies {
		if other.Current().Number > chain.Current().Number {
			chain = other
		}
	}
	return chain
}

// elsewhereWait is all the time that other nodes get. An intruder may run them.
const elsewhereWait = 10 * time.Second

// learnElsewhere extends a chain from the first of the other nodes that has a later record.
// An epoch's cosigners may all have been replaced, and be gone or never have been told.
func (l learner) learnElsewhere(ctx context.Context, chain *trust.Chain, wait time.Duration) *trust.Chain {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	follow := func(ctx context.Context, url string) (*trust.Chain, error) {
		return l.follow(ctx, chain, url), nil
	}
	for answer := range fetch.AtOnce(ctx, slices.Concat(chain.Current().Config.Replicas, l.urls), follow) {
		if answer.Value != chain {
			return answer.Value
		}
	}
	return chain
}
