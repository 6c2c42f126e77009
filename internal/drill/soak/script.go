package soak

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/faults"
)

var (
	// lethal faults end processes, so they spare some.
	lethal = []string{"kill", "restart", "leader-dies", "empty-disk", "torn-write", "bad-witnesses"}
	// gentle faults leave every process running.
	gentle = []string{"pause", "follower-pause", "partition", "one-way", "cut-leader", "slow-links", "resets"}
)

// A script is what happens to the cluster under the load.
type script struct {
	Options
	scene   *faults.Scene
	servers *servers
	monitor *monitor
	result  Result
}

// play takes one step at a time, so a slow one delays the next. However short the run, it has a fault, a sitting and the recovery.
func (s *script) play(ctx context.Context) error {
	c, began := s.scene.Cluster(), time.Now()
	if err := s.startMonitor(ctx); err != nil {
		return err
	}
	defer s.stopMonitor()
	honest := s.scene.Honest(c.Witnesses)
	spared := slices.Concat(c.Replicas[:len(c.Replicas)/2], s.scene.Honest(c.Mirrors)[:1], honest[:len(honest)/2], c.Followers)
	deck := slices.Concat(lethal, gentle)
	rand.New(rand.NewPCG(s.Seed, 0)).Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })

	struck := 0
	strike := func() error {
		kind := deck[struck%len(deck)]
		struck++
		if slices.Contains(gentle, kind) {
			return s.scene.Strike(kind)
		}
		return s.scene.Strike(kind, spared...)
	}
	robbery := s.Duration * 4 / 5
	for _, step := range plan(s.Duration,
		recurring{min(s.FaultEvery, robbery) / 2, s.FaultEvery, strike},
		recurring{min(s.SitEvery, robbery) / 2, s.SitEvery, s.sit},
		recurring{robbery, s.Duration, func() error { return s.recover(ctx) }},
	) {
		if step.at > robbery && time.Since(began) > s.Duration {
			break
		}
		sleep.For(ctx, time.Until(began.Add(step.at)))
		if err := errors.Join(ctx.Err(), step.do()); err != nil {
			return err
		}
	}
	sleep.For(ctx, time.Until(began.Add(s.Duration)))
	return ctx.Err()
}

// A recurring step is due at a time, and again at each interval after it.
type recurring struct {
	at, every time.Duration
	do        func() error
}

// plan lists each time that a step is due before the end, in order.
func plan(end time.Duration, steps ...recurring) (all []recurring) {
	for _, step := range steps {
		for ; step.at < end; step.at += step.every {
			all = append(all, step)
		}
	}
	slices.SortStableFunc(all, func(a, b recurring) int { return cmp.Compare(a.at, b.at) })
	return all
}

// sit has a quorum of the trustees vouch in turn, each from an empty directory.
func (s *script) sit() error {
	c, began := s.scene.Cluster(), time.Now()
	chain, err := c.Chain()
	if err != nil {
		return err
	}
	dir := filepath.Join(c.Dir, "sitting")
	for _, key := range c.Keys.Trustees[:chain.Current().Config.TrusteeQuorum] {
		vouched := s.scene.Command("trustee", "vouch", "--trust", c.Trust, "--key", key, "--dir", dir, "--yes")
		if err := os.RemoveAll(dir); err != nil || !vouched {
			return err
		}
	}
	s.result.Sittings++
	s.scene.Say("the trustees sat, in %.1f s", time.Since(began).Seconds())
	return nil
}

func (s *script) recover(ctx context.Context) error {
	s.checkMonitor()
	s.scene.Say("an intruder stops the replicas, and forges sales")
	err := s.scene.Recover(func() error {
		if err := s.monitor.awaitAlarm(ctx); err != nil {
			s.scene.Broke("%v", err)
		}
		s.monitor.stop()
		s.scene.Say("the operator recovers")
		return nil
	})
	if err != nil {
		return err
	}
	return s.startMonitor(ctx)
}

func (s *script) startMonitor(ctx context.Context) error {
	m, err := startMonitor(ctx, s.scene.Cluster(), s.servers)
	if err == nil {
		s.monitor = m
	}
	return err
}

func (s *script) stopMonitor() {
	s.checkMonitor()
	s.monitor.stop()
}

func (s *script) checkMonitor() {
	if s.monitor.exitedByItself() {
		s.scene.Broke("the monitor exited with no forgery in the log: %s", s.monitor.lastWords())
	}
}
