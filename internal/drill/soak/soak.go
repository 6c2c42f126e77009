// Package soak holds a local cluster at its peak for a long time, and shows what grows in its servers.
//
// Package load sends the peak and checks every answer. Package faults records a smaller load beside it, strikes
// the nodes, and checks that record against the promises. The trustees sit now and then, and four fifths of the
// way through an intruder forges sales, the monitor must notice, and the registry is recovered.
//
// A restart hides a leak, so some nodes of each role are only ever frozen or cut off. The replicas among them
// live until the intrusion, as does the monitor, and the others to the end.
package soak

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/faults"
	"meridian.example/cadastre/internal/drill/load"
	"meridian.example/cadastre/internal/drill/populate"
	"meridian.example/cadastre/internal/drill/promises"
	"meridian.example/cadastre/number"
)

// Options describe a run.
type Options struct {
	// Cluster is the shape of the new cluster. Its Dir must not exist.
	Cluster          cluster.Options
	Records, Holders int
	// Lookups and Updates are rates, per second.
	Lookups, Updates int
	Duration         time.Duration
	// FaultEvery, SitEvery and SampleEvery are the times between faults, sittings and samples.
	FaultEvery, SitEvery, SampleEvery time.Duration
	Seed                              uint64
	Narration                         io.Writer
}

// SamplesFile is where in the cluster's directory each Sample is kept, as a line of JSON.
const SamplesFile = "samples.jsonl"

// uncheckedFile has the Result as it stands when the load ends.
const uncheckedFile = "unchecked.json"

const (
	// recordedRate keeps an hour's record, with every proof, to about a gigabyte.
	recordedRate = 30
	// writers bounds the updates that wait out a fault. Each can leave a connection to every replica, and
	// the proxies on the links share this process's descriptors.
	writers = 2000
	timeout = 10 * time.Second
)

// Result is what a run showed.
type Result struct {
	// Load is nil if the recovery failed, which Promises then reports.
	Load     *load.Result     `json:"load"`
	Promises *promises.Report `json:"promises"`
	Sittings int              `json:"sittings"`
	Growth   []Growth         `json:"growth"`
}

// Describe writes the result for people.
func (r *Result) Describe(w io.Writer) {
	if r.Load != nil {
		r.Load.Describe(w)
	}
	r.Promises.Describe(w)
	fmt.Fprintf(w, "%d sittings.\n", r.Sittings)
	describeGrowth(w, r.Growth)
}

// Failure reports a broken promise or a wrong answer. What grew is for a person to judge.
func (r *Result) Failure() error {
	if r.Promises.Violations > 0 {
		return fmt.Errorf("%d violations", r.Promises.Violations)
	}
	if r.Load.WrongAnswers > 0 {
		return fmt.Errorf("%d answers were wrong; the first: %s", r.Load.WrongAnswers, r.Load.Wrong[0])
	}
	return nil
}

// Run founds the cluster, soaks it and stops it. Wrong answers and broken promises are in the result.
func Run(ctx context.Context, o Options) (*Result, error) {
	if min(o.Duration, o.FaultEvery, o.SitEvery, o.SampleEvery) <= 0 {
		return nil, errors.New("the duration, and the times between faults, sittings and samples, must be above 0")
	}
	manifest, err := populate.Manifest(o.Records, o.Holders, o.Seed)
	if err != nil {
		return nil, err
	}
	if err := os.Mkdir(o.Cluster.Dir, 0o755); err != nil {
		return nil, fmt.Errorf("a soak needs a new directory: %w", err)
	}
	records := filepath.Join(o.Cluster.Dir, "records")
	if err := manifest.Save(records); err != nil {
		return nil, err
	}
	s := &script{Options: o, servers: newServers()}
	o.Cluster.Imports, o.Cluster.Followers = []string{records}, 1
	o.Cluster.Prepare = func(n *cluster.Node, cmd *exec.Cmd) {
		// Linux shares the processors out by session. As under "up", no node then waits in line behind the load.
		cmd.SysProcAttr.Setpgid, cmd.SysProcAttr.Setsid = false, true
		s.servers.expose(n, cmd)
	}
	s.result.Promises, err = faults.Run(ctx, faults.Options{
		Cluster: o.Cluster, Seed: o.Seed, Rate: recordedRate, Narration: o.Narration,
		Script: func(scene *faults.Scene) error {
			s.scene = scene
			return s.underLoad(ctx)
		},
	})
	if err != nil {
		return nil, err
	}
	return &s.result, nil
}

// underLoad plays the script while the peak is sent and the servers are sampled.
func (s *script) underLoad(ctx context.Context) error {
	c := s.scene.Cluster()
	trustees, err := cluster.ReadKeys(c.Keys.Trustees...)
	if err != nil {
		return err
	}
	registry, err := client.Open(c.Trust, client.Options{Dir: filepath.Join(c.Dir, "load"), Timeout: timeout})
	if err != nil {
		return err
	}
	defer registry.Close()
	loading, stop := context.WithCancel(ctx)
	defer stop()
	var failure error
	s.result.Load, err = load.Run(loading, registry, load.Options{
		Lookups: s.Lookups, Updates: s.Updates, Duration: s.Duration, Writers: writers, Timeout: timeout, Seed: s.Seed,
		Trustees: trustees, Except: []number.Range{s.scene.Arena()}, Log: progress.New(s.Narration),
		Fault: func(context.Context) error {
			if failure = s.sampled(ctx, registry); failure != nil {
				stop()
			}
			return nil
		},
	})
	if failure != nil {
		return failure
	}
	if err != nil {
		return err
	}
	// The checks that follow take minutes, and more memory than the run.
	kept, err := json.Marshal(s.result)
	return errors.Join(err, os.WriteFile(filepath.Join(c.Dir, uncheckedFile), kept, 0o644))
}

func (s *script) sampled(ctx context.Context, registry *client.Client) error {
	file, err := os.Create(filepath.Join(s.Cluster.Dir, SamplesFile))
	if err != nil {
		return err
	}
	sampling, stop := context.WithCancel(ctx)
	written := make(chan error)
	go func() {
		samples, err := s.servers.watch(sampling, s.SampleEvery, func() uint64 { return registry.Head().Tree.Size }, file)
		s.result.Growth = growthOf(samples)
		written <- err
	}()
	err = s.play(ctx)
	stop()
	return errors.Join(err, <-written, file.Close())
}
