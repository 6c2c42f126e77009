package rehearsal

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"

	"meridian.example/cadastre/internal/store/archive"
)

// startWorkers starts those that the options ask for, with the copies on their disks,
// and has every recovery and timed audit use them.
func (r *run) startWorkers(ctx context.Context) error {
	if r.Workers == 0 {
		return nil
	}
	if r.Workers < 0 || r.WorkerCores < 0 {
		return fmt.Errorf("there cannot be %d workers of %d cores", r.Workers, r.WorkerCores)
	}
	cores := cmp.Or(r.WorkerCores, (runtime.GOMAXPROCS(0)+r.Workers-1)/r.Workers)
	r.Log.Printf("starting %d workers of %d cores", r.Workers, cores)
	nodes, flags, err := r.cluster.StartWorkers(ctx, r.Workers, cores, slices.DeleteFunc(r.generatedSources(), archive.IsURL))
	r.closers = append(r.closers, closer(func() { _ = r.cluster.Kill(nodes...) })) // they hold nothing
	if err != nil {
		return err
	}
	for _, n := range nodes {
		if err := r.awaitListener(ctx, n, n.Address()); err != nil {
			return err
		}
	}
	r.workers, r.workerFlags = nodes, flags
	r.RecoverFlags = slices.Concat(r.RecoverFlags, flags)
	return nil
}
