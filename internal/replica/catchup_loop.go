package replica

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/internal/replica/consensus"
	"meridian.example/cadastre/internal/replica/lead"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/trust"
)

const (
	// staleAfter is how long without news from a leader before the peers are asked.
	staleAfter = 2 * lead.RefreshAfter
	// surveyEvery separates the looks for a missed upkeep, which would add to any overload that has stopped writes.
	surveyEvery = 10 * time.Second
)

// A catchUpLoop keeps the line moving while no leader does.
type catchUpLoop struct {
	*progress
	surveyor   *surveyor
	advancer   *advancer
	raftStatus func() consensus.Status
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

// lastRound puts together the note of an open round that was cosigned before a fence, though no leader got the
// replies. Watches and followers do likewise, and their clients then refuse any earlier checkpoint.
func (c *catchUpLoop) lastRound(ctx context.Context, sought *time.Time) *offer {
	l := *c.line.Load()
	base, held := l.base(), c.advancer.archive.Log.Size()
	if c.advancer.fence.of(base.epoch()) == nil || held <= base.size() ||
		time.Since(*sought) < min(c.quiet()/4, surveyEvery) { // a recovery needs the cosigners too
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, longestLimit)
	defer cancel()
	note := cosigners.LastRetained(ctx, c.surveyor.cosigners, base.chain, base.size()+1, held)
	*sought = time.Now()
	if note == nil || l.find(note.Tree) < 0 && !c.advancer.leadsTo(base, note.Tree) {
		return nil
	}
	o, err := c.surveyor.verify(claim{Note: note, Records: base.chain.Records(1)}, 0)
	if err != nil {
		return nil
	}
	return o
}

// leadsTo reports whether the archive has valid rounds from p to tree. After a start with no leader, only the
// archive has the open rounds. But a seed may have brought an intruder's, and taking those would stop the replica.
func (a *advancer) leadsTo(p *sealedState, tree checkpoint.Tree) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !startsWith(a.archive.Log, tree) {
		return false
	}
	_, err := replay(a.archive.Log, p.chain, p.state, p.size(), tree.Size)
	return err == nil
}

func (c *catchUpLoop) takeWhileStale(ctx context.Context, find func() *offer) error {
	for sleep.For(ctx, time.Second) {
		if !c.stale() {
			continue
		}
		if err := c.advancer.take(ctx, find()); isFinal(err) {
			return err
		} else if err != nil && ctx.Err() == nil {
			c.log.Warn("cannot catch up", "cause", err)
		}
	}
	return nil
}

// keepSurveying looks for an upkeep that this replica has missed, and stores the chain that the cosigners show.
func (c *catchUpLoop) keepSurveying(ctx context.Context, surveyed *atomic.Pointer[trust.Chain]) {
	var last time.Time
	for sleep.For(ctx, time.Second) {
		if !c.stale() {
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
