package worker

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/peer"
	"meridian.example/cadastre/internal/progress"
	"meridian.example/cadastre/sig"
)

// helloPatience is how long a worker may be silent before it counts as stalled.
const helloPatience = 5 * time.Second

// Pool is the workers that have not failed.
type Pool struct {
	log     *progress.Log
	workers []member
}

type member struct {
	*remote
	cores int
}

// Dial greets the workers as the holder of key. It leaves out those that do not
// answer, and fails only if none does.
func Dial(ctx context.Context, key *sig.PrivateKey, workers []peer.Member, log *progress.Log) (*Pool, error) {
	p := &Pool{log: log}
	for i, m := range workers {
		if i >= maxWorkers || slices.ContainsFunc(workers[:i], func(other peer.Member) bool { return other.Key == m.Key }) {
			return nil, fmt.Errorf("name at most %d workers, each with its own key: %s is one too many", maxWorkers, m)
		}
		r, err := dial(key, m)
		if err != nil {
			return nil, err
		}
		p.workers = append(p.workers, member{remote: r})
	}
	if err := p.greet(ctx); len(p.workers) == 0 {
		return nil, fmt.Errorf("no worker answers; check that each runs with --auditor %s: %w", key.Public(), err)
	}
	return p, nil
}

func (r *remote) hello(ctx context.Context) (cores int, err error) {
	ctx, cancel := context.WithTimeout(ctx, helloPatience)
	defer cancel()
	err = r.call(ctx, helloPath, func(reply io.Reader) error { return gob.NewDecoder(reply).Decode(&cores) })
	return cores, err
}

// greet drops the workers that do not answer, and says why.
func (p *Pool) greet(ctx context.Context) error {
	errs := make([]error, len(p.workers))
	var wait sync.WaitGroup
	for i := range p.workers {
		wait.Go(func() { p.workers[i].cores, errs[i] = p.workers[i].hello(ctx) })
	}
	wait.Wait()
	for _, err := range errs {
		p.drop(err)
	}
	return errors.Join(errs...)
}

// drop removes the worker that err blames, and reports whether there is one.
func (p *Pool) drop(err error) bool {
	var f *failure
	if !errors.As(err, &f) {
		return false
	}
	p.log.Printf("going on without it: %v", f)
	p.workers = slices.DeleteFunc(p.workers, func(m member) bool { return m.Key == f.worker.Key })
	return true
}
