package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/sig"
)

// The first worker gets helloPatience to answer, and the others stragglerPatience more.
const (
	helloPatience     = 30 * time.Second
	stragglerPatience = 3 * time.Second
)

// A Pool is the workers that an auditor may use.
type Pool struct {
	log     *progress.Log
	members []*member
	// fingerprinted maps the first index of a chunk to the member that has its fingerprint.
	fingerprinted sync.Map
}

// A member is one worker of a pool.
type member struct {
	peer.Member
	link
	number int
	dial   func(context.Context) (net.Conn, error)
	// greeting is zero if it did not answer.
	greeting
}

// Dial greets the workers as the holder of key, and fails only if none answers. One
// that comes up later still joins a replay, but its disks are not read.
func Dial(ctx context.Context, key *sig.PrivateKey, workers []peer.Member, log *progress.Log) (*Pool, error) {
	p := &Pool{log: log}
	for i, m := range workers {
		if i >= maxWorkers || slices.ContainsFunc(workers[:i], func(other peer.Member) bool { return other.Key == m.Key }) {
			return nil, fmt.Errorf("name at most %d workers, each with its own key: %s is one too many", maxWorkers, m)
		}
		client, err := peer.NewClient(key, m)
		if err != nil {
			return nil, err
		}
		p.members = append(p.members, &member{Member: m, link: linkOver("https://"+m.Addr, client.DialBusy), number: i, dial: client.DialBusy})
	}
	errs := p.greet(ctx)
	if !slices.Contains(errs, nil) {
		return nil, fmt.Errorf("no worker answers; check that each runs with --auditor %s: %w", key.Public(), errors.Join(errs...))
	}
	for _, err := range errs {
		if err != nil {
			log.Printf("going on without it: %v", err)
		}
	}
	return p, nil
}

func (p *Pool) greet(ctx context.Context) []error {
	ctx, cancel := context.WithTimeout(ctx, helloPatience)
	defer cancel()
	hurry := sync.OnceFunc(func() { time.AfterFunc(stragglerPatience, cancel) })
	errs := make([]error, len(p.members))
	var wait sync.WaitGroup
	for i, m := range p.members {
		wait.Go(func() {
			if err := m.hello(ctx); err != nil {
				errs[i] = m.failure(err)
				return
			}
			hurry()
		})
	}
	wait.Wait()
	return errs
}

func (m *member) hello(ctx context.Context) error {
	b, err := m.call(ctx, helloPath, nil)
	if statusOf(err) == http.StatusNotFound {
		return errors.New("it runs another release: workers need the same as this machine")
	}
	if err != nil {
		return err
	}
	return decode(bytes.NewReader(b), &m.greeting)
}

func (m *member) failure(cause error) error {
	return fmt.Errorf("the worker at %s failed: %w", m.Addr, cause)
}

// shards is how many ways to split the records, for one shard to so many cores.
func (p *Pool) shards(coresEach int) int {
	const most = 64
	workers, cores := 0, 0
	for _, m := range p.members {
		workers, cores = workers+min(1, m.Cores), cores+m.Cores
	}
	shards := (cores + coresEach - 1) / coresEach
	if shards > workers { // as many for each
		shards = (shards + workers/2) / workers * workers
	}
	return min(most, shards)
}
