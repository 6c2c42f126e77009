package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/mirror"
	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/trust"
)

// warmEvery is less than the time for which an idle connection is kept.
const warmEvery = 20 * time.Second

// An asker signs one epoch's checkpoints and gets them cosigned.
type asker struct {
	epoch  uint64
	signer *checkpoint.Signer
	*cosign.Collector
	// leftovers are for the first round, or nil. They belong to the goroutine that runs the rounds.
	leftovers *leftovers
}

func (a *asker) close() {
	if a != nil {
		a.Close()
	}
}

func (l *leader) askerFor(chain *trust.Chain) (*asker, error) {
	epoch := chain.Current()
	if a := l.asking.Load(); a != nil && a.epoch == epoch.Number {
		return a, nil
	}
	key, err := l.replica.logKeys.of(&epoch.Config)
	if err != nil {
		return nil, err
	}
	signer, err := epoch.Signer(key)
	if err != nil {
		return nil, err
	}
	records, left := chain.Files(), l.takeLeftovers(epoch.Origin)
	cast, latestHolds := l.takeHeadStart(left)
	l.keepHoldsIn(chain, key, latestHolds)
	feed := mirror.Feed(key, l.replica.cfg.Dial, func() mirror.Round {
		round := mirror.RoundFrom(l.replica.archive)
		round.Records, round.Slack, round.Escrowed = records, l.replica.cosigners.Slack(), left.escrowed()
		round.Replaces = l.proven.Load() // A quorum has voted under this term, and so refuses the rounds of earlier ones.
		if saved := l.known.Load().note; saved != nil {
			round.Previous = saved.Bytes()
		}
		return round
	})
	options := cosign.Options{
		Prove: l.replica.archive.Log.ProveConsistency, Push: feed, Client: l.replica.cosigners,
		Allowed: l.raft.Holds, Term: l.raft.Term(), LogKey: key, Saved: l.known.Load().note,
		CopyFirst: l.canBeLost, Cast: cast,
	}
	if l.line.Load().base().epoch().Number < epoch.Number {
		options.Ready = l.keeper.Load().Carry()
	}
	if line := *l.line.Load(); len(line) > 1 && line[len(line)-2].epoch().Number == epoch.Number {
		options.Before = signer.Sign(line[len(line)-2].tree)
	}
	a := &asker{epoch.Number, signer, cosign.NewCollector(chain, options), left}
	l.asking.Swap(a).close()
	return a, nil
}

// collect returns tip's fully cosigned checkpoint. While there is no quorum it
// refuses writes. It returns none if an upkeep record arrives, or if it has sealed the next round.
func (l *leader) collect(tip *sealedState) (*checkpoint.Signed, *upkeepRequest, error) {
	a, err := l.askerFor(tip.chain)
	for ; err != nil; a, err = l.askerFor(tip.chain) {
		if u, err := l.waitWithoutKey(tip, err); u != nil || err != nil {
			return nil, u, err
		}
	}
	round, err := l.begin(a, tip)
	if err != nil {
		return nil, nil, err
	}
	scouting, stop := context.WithCancel(l.ctx)
	defer stop()
	go l.replica.handover.scout(scouting, l.ctx, l.watch.Ask(l.age(), tip.size() == l.savedSize()))
	var refusal, lacking error
	for chances := chancesToSealAhead(a); ; {
		ctx, cancel := context.WithTimeoutCause(l.ctx, retryPause, errors.New("still waiting"))
		if sealed, err := l.overlap(ctx, a, round, &chances); sealed || err != nil {
			cancel()
			return nil, nil, err
		}
		note, err := a.Await(ctx, round)
		cancel()
		switch {
		case err == nil:
			return note, nil, nil
		case l.ctx.Err() != nil:
			return nil, nil, l.ctx.Err()
		case l.line.Load().tip().tree != tip.tree:
			return nil, nil, errLineMoved
		}
		fenced := errors.Is(err, cosign.ErrFenced)
		steps := l.watch.Waiting(l.age(), lead.Wait{Fenced: fenced, Failing: a.Failing(), RoundTrip: l.replica.group.RoundTrip(), Round: a.RoundTime()})
		if !steps.Refuse {
			l.withdraw(refusal) // the cosigners have turned out to be only slow
			continue
		}
		if refusal = stalled(err); errors.Is(lacking, errNoCopy) && !fenced {
			refusal = fmt.Errorf("%w; the cosigners have a round that the replicas have lost: start a node that held it, or else run cadastre operator upkeep", refusal)
		}
		l.refuse(refusal)
		if steps.Reclaim {
			var moved bool
			if note, moved, lacking = l.reclaimUntilQuorum(a, round); moved {
				return nil, nil, errLineMoved
			}
			if note != nil {
				return note, nil, nil
			}
			l.watch.Reclaimed(l.age())
			continue
		}
		select { // before it resigns, since a look for a lost round can use up each leader's whole turn
		case u := <-l.upkeeps:
			return nil, &u, nil
		default:
		}
		if steps.Resign {
			l.raft.Resign()
		} else if fenced {
			sleep.For(l.ctx, resendPause)
		}
	}
}

// canBeLost reports whether tree ends an open round that only a copy could bring back. An upkeep's follows
// from its record, and a round that another follows has had its votes already.
func (l *leader) canBeLost(tree checkpoint.Tree) bool {
	line := *l.line.Load()
	i := line.find(tree)
	return i > 0 && i == len(line)-1 && len(line[i].round.record) == 0
}

// waitWithoutKey is one turn of a leader that cannot sign tip. It hands over to a replica that can. If there
// is none it stays, since the record of an upkeep needs only the next epoch's key, and a leader to take it.
func (l *leader) waitWithoutKey(tip *sealedState, why error) (*upkeepRequest, error) {
	l.refuse(why)
	if moved, _ := l.reclaim(l.ctx); moved || l.line.Load().tip().tree != tip.tree { // the key's epoch may be over
		return nil, errLineMoved
	}
	if l.keeper.Load() == nil {
		l.keepHoldsIn(tip.chain, nil, nil)
	}
	l.replica.handover.toAnyFit(l.ctx, "it has the log key")
	select {
	case u := <-l.upkeeps:
		return &u, nil
	case <-time.After(time.Second):
		return nil, nil
	case <-l.ctx.Done():
		return nil, l.ctx.Err()
	}
}

// reclaimUntilQuorum looks for a lost round, but stops if round gets its quorum after all.
// A question to cosigners that were silent can outlast their outage by longestLimit.
func (l *leader) reclaimUntilQuorum(a *asker, round *cosign.Round) (note *checkpoint.Signed, moved bool, lacking error) {
	ctx, cancel := context.WithCancel(l.ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		if note, _ = a.Await(ctx, round); note != nil {
			cancel()
		}
	})
	moved, lacking = l.reclaim(ctx)
	cancel()
	wg.Wait()
	return note, moved, lacking
}

// keepWarm holds connections to the cosigners open, so that after an election
// the first round does not start with handshakes.
func (r *Replica) keepWarm(ctx context.Context) {
	var warmed time.Time
	for wasPressed := false; sleep.For(ctx, time.Second); {
		pressed := r.roundTimes.Load().Pressed()
		if r.leader.Load() == nil && (time.Since(warmed) >= warmEvery || pressed && !wasPressed) {
			warmed, wasPressed = time.Now(), pressed
			config := &r.line.Load().tip().epoch().Config
			r.cosigners.Warm(ctx, config.Witnesses, pressed)
			mirror.Warm(ctx, r.cfg.Dial, config.Mirrors)
		}
	}
}
