package rehearsal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// A run is one rehearsal in progress.
type run struct {
	Options
	expected *history.Expected
	result   *Result
	wrong    []string
	// truth is the state that the changes that stand lead to, once a check has read it.
	truth *state.Txn

	cluster *cluster.Cluster
	workers []*cluster.Node
	// workerFlags have a command use those.
	workerFlags []string
	client      *client.Client
	closers     []io.Closer
	// trust is the recovery's trust file, and relays has the URL of each distant mirror.
	trust  string
	relays map[string]string
	// fronts has the address of whatever stands between a node and the parties' links.
	fronts map[*cluster.Node]string
	// nodes may set how many replicas there are, and alter the nodes' commands.
	nodes cluster.Options
	// copiesNothing says that no replica's copy of the log will take disk.
	copiesNothing bool
	// abort ends an incident as soon as any party has failed.
	abort context.CancelCauseFunc
}

func (r *run) scratch(parts ...string) string {
	return filepath.Join(append([]string{r.Dir.Scratch()}, parts...)...)
}

// setUp starts the witnesses and mirrors as the intruder left them.
func (r *run) setUp(ctx context.Context) error {
	lock, err := durable.Lock(string(r.Dir))
	if err != nil {
		return err
	}
	r.closers = append(r.closers, lock)
	if r.cluster, err = r.openCluster(); err != nil {
		return err
	}
	honest := slices.Clone(r.cluster.Mirrors)
	for i, n := range r.cluster.Witnesses {
		if !slices.Contains(r.expected.Down, i) && !slices.Contains(r.expected.Liars, i) {
			honest = append(honest, n)
		}
	}
	r.Log.Printf("starting %d mirrors and %d witnesses; %d more are down and %d lie",
		history.Mirrors, len(honest)-history.Mirrors, len(r.expected.Down), len(r.expected.Liars))
	if err := r.moveMirrorsAway(); err != nil {
		return err
	}
	if err := errors.Join(r.startLiars(ctx), r.cluster.Start(ctx, honest...)); err != nil {
		return err
	}
	if err := r.cluster.Wait(ctx, honest...); err != nil {
		return err
	}
	if err := r.startWorkers(ctx); err != nil {
		return err
	}
	r.client, err = client.Open(r.cluster.Trust, client.Options{Dir: r.scratch("client")})
	return err
}

// openCluster lays the nodes out on fresh disks, unless an earlier rehearsal is resumed.
func (r *run) openCluster() (*cluster.Cluster, error) {
	options := r.nodes
	options.Dir, options.Binary, options.Spread = r.scratch(), r.Binary, r.Machines.Spread
	if r.Machines.Resume {
		return cluster.Load(options)
	}
	existing, err := r.freshDisks()
	if err != nil {
		return nil, err
	}
	if err := r.checkRoom(); err != nil {
		return nil, err
	}
	if err := r.spoilHints(existing.MirrorDirs); err != nil {
		return nil, err
	}
	return cluster.Adopt(options, existing)
}

// freshDisks copies whatever a recovery writes to.
func (r *run) freshDisks() (e cluster.Existing, err error) {
	file, err := os.ReadFile(r.Dir.Trust())
	if err := errors.Join(err, os.RemoveAll(r.scratch())); err != nil {
		return e, err
	}
	if e.Chain, err = trust.Parse(file); err != nil {
		return e, err
	}
	keys := func(kind string, count int) (keys []*sig.PrivateKey) {
		for i := range count {
			keys = append(keys, r.expected.Key(history.Name(kind, i)))
		}
		return keys
	}
	e.Trustees, e.Witnesses, e.Mirrors = keys("trustee", history.Trustees), keys("witness", r.expected.WitnessCount()), keys("mirror", history.Mirrors)
	for i := range r.expected.WitnessCount() {
		name := history.Name("witness", i)
		e.WitnessDirs = append(e.WitnessDirs, r.scratch("data", name))
		err = errors.Join(err, os.CopyFS(e.WitnessDirs[i], os.DirFS(r.Dir.Disk(name))))
	}
	for i := range history.Mirrors {
		name := history.Name("mirror", i)
		e.MirrorDirs = append(e.MirrorDirs, r.scratch("data", name))
		err = errors.Join(err, archive.Clone(r.Dir.Copy(name), e.MirrorDirs[i]), r.Dir.LinkIndex(e.MirrorDirs[i]),
			os.CopyFS(filepath.Join(e.MirrorDirs[i], "cosigner"), os.DirFS(r.Dir.Disk(name))))
	}
	if err != nil {
		return e, fmt.Errorf("copying the witnesses' and mirrors' disks: %w", err)
	}
	return e, nil
}

// tearDown stops every process. Their directories and logs stay until the next run.
func (r *run) tearDown() (err error) {
	if r.client != nil {
		r.client.Close()
	}
	if r.cluster != nil {
		err = r.cluster.Kill(r.cluster.Nodes()...)
	}
	for _, c := range slices.Backward(r.closers) {
		err = errors.Join(err, c.Close())
	}
	return err
}

// location is where the operator finds a copy: a mirror only by its URL.
func (r *run) location(name string) string {
	for _, n := range r.cluster.Mirrors {
		if n.Name == name {
			return cmp.Or(r.relays[name], n.URL)
		}
	}
	return r.copyDir(name)
}

func (r *run) generatedSources() (sources []string) {
	for _, s := range r.expected.Sources {
		sources = append(sources, r.location(s.Name))
	}
	return sources
}
