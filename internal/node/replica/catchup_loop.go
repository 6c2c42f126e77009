package replica

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/replica/consensus"
	"meridian.example/cadastre/internal/node/replica/health"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
)

// surveyEvery separates the looks for a missed upkeep, which would add to any overload that has stopped writes.
const surveyEvery = 10 * time.Second

// A catchUpLoop keeps the line moving while no leader does.
type catchUpLoop struct {
	*progress
	surveyor   *surveyor
	advancer   *advancer
	lost       *lostRounds
	raftStatus func() consensus.Status
	health     func() health.Verdict
	log        *slog.Logger
}

// keepUp takes newer checkpoints from peers or mirrors while no leader supplies them.
// Peers, mirrors and witnesses are asked side by side, since a question to silent cosigners lasts up to longestLimit.
func (c *catchUpLoop) keepUp(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	var surveyed atomic.Pointer[trust.Chain]
	tasks.Go(func() error { c.keepSurveying(ctx, &surveyed); return nil })
	tasks.Go(func() error { return c.takeWhileStale(ctx, func() *offer { return c.surveyor.newest(ctx, nil) }) })
	tasks.Go(func() error {
		return c.takeWhileStale(ctx, func() *offer {
			o, known := c.surveyor.newest(ctx, nil), c.known.Load()
			if o != nil && known.number().Less(o.number()) {
				return nil // a peer is the better source, since it has the state too
			}
			chain := known.chain
			if later := surveyed.Load(); later != nil && later.Current().Number > chain.Current().Number {
				chain = later
			}
			return c.surveyor.newestAtMirrors(ctx, chain, 0)
		})
	})
	var sought time.Time
	tasks.Go(func() error { return c.takeWhileStale(ctx, func() *offer { return c.lastRound(ctx, &sought) }) })
	return tasks.Wait()
}

// lastRound puts together the note of a round that was cosigned, where no leader will bring it: after a fence, without
// a majority, or without the mirrors. A client may have it from a receipt, a watch or a follower, and then refuses any
// earlier checkpoint. A follower that starts cannot tell whether it has served that round, and waits for it.
func (c *catchUpLoop) lastRound(ctx context.Context, sought *time.Time) *offer {
	l := *c.line.Load()
	base := l.base()
	unattended := base.note != nil && (c.raftStatus().Leader == 0 || len(l) > 1)
	if !unattended && c.advancer.fence.of(base.epoch()) == nil ||
		time.Since(*sought) < min(c.quiet()/4, surveyEvery) { // a recovery needs the cosigners too
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, longestLimit)
	defer cancel()
	note := cosigners.LastRetained(ctx, c.surveyor.cosigners, base.chain, base.size()+1, base.size()+maxLostEntries)
	*sought = time.Now()
	if note == nil || l.find(note.Tree) < 0 && (c.isFarBehind(ctx, base, note.Size) || !c.leadsTo(ctx, base, note.Tree)) {
		return nil
	}
	o, err := c.surveyor.verify(claim{Note: note, Records: base.chain.Records(1)}, 0)
	if err != nil {
		return nil
	}
	return o
}

// lastRoundEntries is more than a round has at the peak.
const lastRoundEntries = 4096

// isFarBehind reports whether many entries lie between p and size, and a peer or mirror shows a checkpoint
// among them. A catch-up takes those from one copy, whereas a lost round is asked of all at once.
func (c *catchUpLoop) isFarBehind(ctx context.Context, p *sealedState, size uint64) bool {
	isLater := func(o *offer) bool { return o != nil && p.number().Less(o.number()) }
	return size > p.size()+lastRoundEntries && (isLater(c.surveyor.newest(ctx, nil)) || isLater(c.surveyor.newestAtMirrors(ctx, p.chain, 0)))
}

// leadsTo reports whether the archive, or else another copy, has valid rounds from p to tree.
// They may be an intruder's, and taking those would stop the replica.
func (c *catchUpLoop) leadsTo(ctx context.Context, p *sealedState, tree checkpoint.Tree) bool {
	log := c.advancer.archive.Log
	entries, err := log.Read(p.size(), int(tree.Size-p.size()), &segment.Buffer{Limit: maxLostBytes})
	if err != nil || !c.lost.growsTo(p.size(), entries, tree) {
		fetched, err := c.lost.fetch(ctx, p.chain, p.size(), tree)
		if err != nil {
			return false
		}
		entries = fetched.entries
	}
	txn := p.state.Begin()
	_, err = execute(txn, p.chain, p.size(), entries)
	return err == nil && bytes.Equal(entries[len(entries)-1], entry.Seal(txn.Root()))
}

func (c *catchUpLoop) takeWhileStale(ctx context.Context, find func() *offer) error {
	for sleep.For(ctx, time.Second) {
		if !c.health().CatchesUp {
			continue
		}
		if err := c.takeUnlessLed(ctx, find); isFinal(err) {
			return err
		} else if err != nil && !errors.Is(err, context.Canceled) {
			c.log.Warn("cannot catch up", "cause", err)
		}
	}
	return nil
}

// takeUnlessLed gives way to a leader that has just been found, or whose entries are arriving. That sends
// all that the replica lacks, whatever it fetches meanwhile, so the entries would cross the link twice.
func (c *catchUpLoop) takeUnlessLed(ctx context.Context, find func() *offer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if status := c.raftStatus(); status.Leader == 0 {
		defer context.AfterFunc(status.Reign, cancel)()
	} else if min(time.Since(status.Since), time.Since(status.FedAt)) < health.StaleAfter {
		return nil
	}
	return c.advancer.take(ctx, find())
}

// keepSurveying looks for an upkeep that this replica has missed, and stores the chain that the cosigners show.
func (c *catchUpLoop) keepSurveying(ctx context.Context, surveyed *atomic.Pointer[trust.Chain]) {
	var last time.Time
	for sleep.For(ctx, time.Second) {
		if !c.health().SeeksRecord {
			last = time.Now()
		} else if c.raftStatus().Role == "joining" || time.Since(last) > surveyEvery {
			last = time.Now()
			shown, _ := c.surveyor.surveyPastFences(ctx)
			if earlier := surveyed.Load(); earlier == nil || shown.chain.Current().Number >= earlier.Current().Number {
				surveyed.Store(shown.chain)
			}
		}
	}
}
