package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/promises"
)

// siteAway is how long a site is lost. That is longer than any update should take.
const siteAway = 3 * time.Second

// SiteOf returns the worst site to lose with the leader: the replica whose turn to stand is next,
// a mirror and a third of the witnesses. Of each it takes only as many as the running ones can spare.
func SiteOf(c *cluster.Cluster, leader *cluster.Node) []*cluster.Node {
	spare := func(nodes []*cluster.Node, quorum, most int) []*cluster.Node {
		running := slices.DeleteFunc(slices.Clone(nodes), func(n *cluster.Node) bool { return !c.Running(n) })
		return running[:max(0, min(most, len(running)-quorum))]
	}
	at := slices.Index(c.Replicas, leader)
	inTurn := slices.Concat(c.Replicas[at:], c.Replicas[:at])
	return slices.Concat(
		spare(inTurn, len(c.Replicas)/2+1, 2),
		spare(c.Mirrors, len(c.Mirrors)/2+1, 1),
		spare(c.Witnesses, c.Quorum, len(c.Witnesses)/3),
	)
}

// FreezeSite freezes nodes together for a while, and wakes them.
func FreezeSite(ctx context.Context, c *cluster.Cluster, site []*cluster.Node) error {
	err := c.Pause(site...)
	sleep.For(ctx, siteAway)
	return errors.Join(err, c.Resume(site...))
}

// CutSitesPower is FreezeSite, but the nodes come back as new processes. They are
// killed only then, since a machine that has lost its power closes no connection.
func CutSitesPower(ctx context.Context, c *cluster.Cluster, site []*cluster.Node) error {
	err := c.Pause(site...)
	sleep.For(ctx, siteAway)
	return errors.Join(err, c.Kill(site...), c.Start(ctx, site...))
}

// siteLoss loses the leader's site and brings it back, in both ways.
func (r *run) siteLoss() (activeFault, error) {
	if err := errors.Join(r.bringBack(), r.heal()); err != nil {
		return activeFault{}, err
	}
	began := r.recorder.Now()
	for _, lose := range []func(context.Context, *cluster.Cluster, []*cluster.Node) error{FreezeSite, CutSitesPower} {
		leader := r.leader()
		if leader == nil || len(r.cluster.Replicas) < 3 {
			return activeFault{}, noVictim
		}
		site := SiteOf(r.cluster, leader[0])
		if err := errors.Join(lose(r.ctx, r.cluster, site), r.network.err(), r.heal()); err != nil {
			return activeFault{}, err
		}
	}
	return activeFault{detail: fmt.Sprintf("the slowest saved update took %v", r.slowestSavedSince(began))}, nil
}

// slowestSavedSince goes by the clients that may ask any replica, and by the calls that saved
// all their changes. A refusal has to wait until the request at a frozen replica has timed out.
func (r *run) slowestSavedSince(began int64) (slowest time.Duration) {
	r.recorder.With(func(record *promises.Record) {
		unsaved := map[promises.Span]bool{}
		for _, w := range record.Writes {
			unsaved[w.Span] = unsaved[w.Span] || w.Result.Outcome != api.Saved
		}
		for _, w := range record.Writes {
			if w.Began >= began && !unsaved[w.Span] && r.load.Roams(w.Client) {
				slowest = max(slowest, time.Duration(w.Ended-w.Began))
			}
		}
	})
	return slowest.Round(time.Millisecond)
}
