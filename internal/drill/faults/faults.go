// Package faults runs a local cluster under load while seeded faults strike it,
// and has package promises judge what the clients saw.
//
// The product has no switches for tests. Every fault comes from outside: signals,
// the nodes' files, limits on their processes, and proxies on every link.
//
// A run is a series of episodes. Each deals one to three kinds of fault from a
// shuffled deck, holds them for a few seconds, and lifts them. After some, the
// next follows at once. After the others, the cluster must heal by itself. The
// seed fixes the deck and the choices; timing, and so who leads, is the machine's.
package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/faults/traffic"
	"meridian.example/cadastre/internal/drill/promises"
	"meridian.example/cadastre/internal/drill/stall"
)

// Options describe a run.
type Options struct {
	// Cluster says where the cluster is, and its shape if it is new.
	Cluster cluster.Options
	Seed    uint64
	// Duration is how long episodes go on starting. Dealing every kind once
	// takes several minutes.
	Duration time.Duration
	// Kinds, if given, are the only kinds of fault. Each is then dealt at least
	// once, however long that takes.
	Kinds []string
	Rate  int
	// RoundTrips put the cosigners at a distance, on top of any fault.
	RoundTrips RoundTrips
	// UpgradeFrom, if given, is the cadastre program that every node starts with.
	// The run then begins with a rolling upgrade, and the move to the newest rules.
	UpgradeFrom string
	// Script, if set, says what strikes and when, in place of Duration and Kinds. Its run keeps
	// no old disks and no RecordFile, which would take several times the room of a long log.
	Script func(*Scene) error
	// Narration hears of each fault.
	Narration io.Writer
	// Missed, if set, hears of each fault, or part of one, that was given up since it could not strike.
	Missed func(what string)
}

// RecordFile is where in the cluster's directory the latest run's record is kept.
const RecordFile = "faults.record"

// A run is one drill. Only its own goroutine starts and stops nodes.
type run struct {
	Options
	ctx      context.Context
	random   *rand.Rand
	recorder *promises.Recorder
	cluster  *cluster.Cluster
	network  *network
	load     *traffic.Load
	scratch  string

	// busy nodes are in the hands of a fault.
	busy map[*cluster.Node]bool
	// suspects are the only cosigners that ever lie or lose data: as many as the promises tolerate.
	suspects []*cluster.Node
	// wounded replicas have lost data, and have not been seen to catch up.
	wounded []*cluster.Node
	// gone replicas stay down through the calms.
	gone []*cluster.Node
	// liars have cosigned without looking.
	liars []string
	// upgraded nodes no longer run UpgradeFrom.
	upgraded map[*cluster.Node]bool
	// firstForgery is the index of the first one that awaits its recovery, or 0.
	firstForgery uint64
}

// Run drills the cluster, making it if need be. Afterwards, the nodes that were
// running before are running again, and no others.
func Run(ctx context.Context, o Options) (report *promises.Report, err error) {
	deck, err := chosen(o.Kinds)
	if err != nil {
		return nil, err
	}
	if len(o.Kinds) > 0 && slices.ContainsFunc(deck, strikesFollowers) {
		o.Cluster.Followers = max(o.Cluster.Followers, fewestFollowers)
	}
	r := &run{
		Options: o, ctx: ctx, random: rand.New(rand.NewPCG(o.Seed, 0)), recorder: promises.NewRecorder(),
		busy: map[*cluster.Node]bool{}, upgraded: map[*cluster.Node]bool{},
	}
	restore, err := setAside(o.Cluster)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, restore(context.WithoutCancel(ctx))) }()
	if r.scratch, err = filepath.Abs(filepath.Join(o.Cluster.Dir, "faults")); err != nil {
		return nil, err
	}
	r.network = newNetwork(r.recorder)
	defer r.network.close()
	r.network.roundTrips = o.RoundTrips
	o.Cluster.Link = r.network.link
	o.Cluster.Prepare = r.prepare
	o.Cluster.Detach = false
	if r.cluster, err = cluster.Up(ctx, o.Cluster); err != nil {
		return nil, errors.Join(err, r.network.err())
	}
	defer func() { err = errors.Join(err, r.cluster.Down(), os.RemoveAll(r.scratch)) }()
	if len(r.cluster.Followers) == 0 {
		deck = slices.DeleteFunc(slices.Clone(deck), strikesFollowers)
	}
	meter, err := stall.Start(filepath.Dir(r.scratch))
	if err != nil {
		return nil, err
	}
	defer meter.Stop()
	r.recorder.With(func(record *promises.Record) { record.Stalls = meter.Reading })
	began := time.Now()
	if report, err = r.drill(deck); err != nil { // which may be a wait that ran out
		err = fmt.Errorf("%w [%s]", err, meter.Reading(began, time.Now()))
	}
	if ctx.Err() != nil {
		return nil, fmt.Errorf("the drill was interrupted, and nothing was checked: %w", ctx.Err())
	}
	return report, err
}

// setAside stops a running cluster, whose links have no proxies.
func setAside(o cluster.Options) (restore func(context.Context) error, _ error) {
	var running []*cluster.Node
	if c, err := cluster.Load(o); err == nil {
		for _, n := range c.Nodes() {
			if c.Running(n) {
				running = append(running, n)
			}
		}
		if err := c.Down(); err != nil {
			return nil, err
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return func(ctx context.Context) error {
		if len(running) == 0 {
			return nil
		}
		return startAgain(ctx, o, running)
	}, nil
}

func (r *run) prepare(n *cluster.Node, cmd *exec.Cmd) {
	if r.Cluster.Prepare != nil {
		r.Cluster.Prepare(n, cmd)
	}
	if r.UpgradeFrom != "" && !r.upgraded[n] && n.Role != cluster.Follower { // earlier releases have no follower
		cmd.Path, cmd.Args[0] = r.UpgradeFrom, r.UpgradeFrom
	}
	if n.Role == cluster.Replica {
		cmd.Args = append(cmd.Args, "--log-key", r.nextLogKey())
	}
}

func (r *run) drill(deck []kind) (*promises.Report, error) {
	c := r.cluster
	trusted, errTrust := c.Chain()
	registrars, errRegistrars := cluster.ReadKeys(c.Keys.Registrars...)
	trustees, errTrustees := cluster.ReadKeys(c.Keys.Trustees...)
	if err := errors.Join(errTrust, errRegistrars, errTrustees, os.RemoveAll(r.scratch), os.MkdirAll(r.scratch, 0o755)); err != nil {
		return nil, err
	}
	config := trusted.Current().Config
	r.suspects = slices.Concat(r.some(c.Witnesses, config.Witnesses.Liars()), r.some(c.Mirrors, config.Mirrors.Quorum-1))
	var err error
	r.load, err = traffic.Start(r.ctx, traffic.Options{
		Chain:      trusted,
		Registrars: registrars,
		Followers:  c.FollowerURLs(),
		Dir:        r.scratch,
		Seed:       r.Seed,
		Rate:       r.Rate,
	}, r.recorder)
	if err != nil {
		return nil, err
	}
	defer r.load.Close()
	if r.Script != nil {
		err = r.Script(&Scene{r: r})
	} else if err = r.keepOldDisks(); err == nil {
		err = r.episodes(deck)
	}
	if err := r.settle(err); err != nil {
		return nil, err
	}
	r.recorder.With(func(record *promises.Record) {
		for i := range record.Points {
			record.Points[i].Passed = true // Finish saves more.
		}
	})
	r.say("reading back what every node holds")
	if err := r.load.Finish(r.ctx, trustees[0], r.liars...); err != nil {
		return nil, err
	}
	var report *promises.Report
	r.recorder.With(func(record *promises.Record) {
		if r.Script == nil {
			err = record.Save(filepath.Join(c.Dir, RecordFile))
		}
		if err == nil {
			report, err = promises.Check(trusted, record)
		}
	})
	return report, err
}

func (r *run) say(format string, args ...any) {
	if r.Narration != nil {
		fmt.Fprintf(r.Narration, "%s %s\n", time.Now().UTC().Format("15:04:05.000"), fmt.Sprintf(format, args...))
	}
}

func (r *run) miss(what string, reason skipped) {
	r.say("%s: given up: %s", what, reason)
	if r.Missed != nil {
		r.Missed(what + ": " + string(reason))
	}
}

func (r *run) sleep(d time.Duration) { sleep.For(r.ctx, d) }
