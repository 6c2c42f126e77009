package replica

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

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
	return tasks.Wait()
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
