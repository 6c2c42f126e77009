package stored

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

const (
	// Parallel is the most chunks that are asked of one node at once. That fills
	// 10 Gbit/s at 50 ms, even where a connection's window is only 1 MiB.
	Parallel = 64
	// diskParallel is the same for a directory, and firstParallel for a node that
	// has yet to show what its link can carry.
	diskParallel  = 16
	firstParallel = 4

	// requestTime is how long a node gets for one request. It is asked for more at
	// once while they take under quickTime, and for fewer if one takes over slowTime.
	requestTime = 10 * time.Second
	quickTime   = time.Second
	slowTime    = 3 * time.Second
	// slowestLink is the bytes a second at which a large chunk must come, once it has a full link to itself.
	slowestLink = 128 << 10

	// firstRest is how long a source is passed over after its first fault. Each
	// fault after a rest doubles it, so that a hostile source costs only a few.
	firstRest = 10 * time.Second
	lastRest  = 10 * time.Minute
)

// files are a source's segments and hints. What is not there is segment.ErrAbsent.
type files interface {
	index(ctx context.Context, n uint64) (*segment.Index, error)
	// read returns part of buf, which has room to align the read.
	read(ctx context.Context, name string, at segment.Extent, buf []byte) ([]byte, error)
}

// A Source is one place that may hold stored chunks, and how it has done so far.
type Source struct {
	files  files
	remote bool
	route  *fetch.Route // nil unless it is a node whose link is measured
	// claims is nil unless it is Growing.
	claims func(chunk uint64, root merkle.Hash) bool
	// Of the sources on one device only the first is read, until it lacks something.
	device string
	// A read takes weight of the window's Parallel units.
	window *semaphore.Weighted

	mu      sync.Mutex
	weight  int64
	load    int           // reads begun or waiting
	latency time.Duration // a moving average, waiting included
	rest    time.Duration
	// Before restsUntil it is asked last, and if it stalled, not at all.
	restsUntil time.Time
	stalled    bool
	// lied is set for good once a node has sent a false chunk.
	lied     *atomic.Bool
	demerits int // of its hints
}

func newSource(f files, remote bool) *Source {
	s := &Source{
		files:   f,
		remote:  remote,
		window:  semaphore.NewWeighted(Parallel),
		weight:  Parallel / diskParallel,
		latency: 100 * time.Millisecond,
		lied:    new(atomic.Bool),
	}
	if remote {
		s.weight = Parallel / firstParallel
	}
	return s
}

// Remembering has s share with the other sources for its node whether that has sent a false chunk. Call it before the first use.
func (s *Source) Remembering(lied *atomic.Bool) *Source {
	s.lied = lied
	return s
}

// A standing says how gladly a source is asked. The least comes first.
type standing int

const (
	local standing = iota
	// growing comes after the other directories, so that their damage is still found.
	growing
	distant
	resting
	barred
)

// rank returns the source's standing, and about how long one more read would take.
func (s *Source) rank() (standing, time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	wait := s.latency * time.Duration(s.load+1)
	switch rests := time.Now().Before(s.restsUntil); {
	case rests && s.stalled:
		return barred, wait
	case rests:
		return resting, wait
	case s.remote:
		return distant, wait
	case s.claims != nil:
		return growing, wait
	}
	return local, wait
}

func (s *Source) usualTime() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.latency
}

// begin counts a read in the load, until the function that it returns is called.
func (s *Source) begin() (end func(arrived bool)) {
	start := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.load++
	return func(arrived bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.load--
		if arrived {
			s.latency += (time.Since(start) - s.latency) / 8
		}
	}
}

// fault notes that the source failed, lied, was overtaken or stalled.
func (s *Source) fault(stalled bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now(); now.After(s.restsUntil) {
		s.rest = min(max(2*s.rest, firstRest), lastRest)
		s.restsUntil = now.Add(s.rest)
		s.stalled = false
	}
	if stalled {
		s.restsUntil = time.Now().Add(s.rest)
		s.stalled = true
		s.weight = Parallel
	}
}

// request makes one request for about so many bytes, within a node's time limit.
func (s *Source) request(ctx context.Context, bytes int64, do func(context.Context) error) error {
	if !s.remote {
		return do(ctx)
	}
	if standing, _ := s.rank(); standing == barred {
		return fetch.ErrStalled
	}
	limited, cancel := s.route.Within(ctx, fetch.Limit{Usual: requestTime, Alone: time.Duration(bytes/slowestLink) * time.Second})
	defer cancel()
	err := do(limited)
	if err != nil && ctx.Err() == nil && !errors.Is(err, segment.ErrAbsent) {
		s.fault(limited.Err() != nil)
	}
	return err
}

// read reads a few bytes, at once.
func (s *Source) read(ctx context.Context, name string, at segment.Extent, buf []byte) (b []byte, err error) {
	err = s.request(ctx, int64(at.Length), func(ctx context.Context) error {
		b, err = s.files.read(ctx, name, at, buf)
		return err
	})
	return b, err
}

// readInTurn reads about a chunk of segment n, once the window has room.
func (s *Source) readInTurn(ctx context.Context, n uint64, at segment.Extent, buf []byte) ([]byte, error) {
	s.mu.Lock()
	weight := s.weight
	s.mu.Unlock()
	if err := s.window.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	defer s.window.Release(weight)
	start := time.Now()
	b, err := s.read(ctx, segment.Name(n), at, buf)
	if err == nil && s.remote {
		s.adjustWindow(time.Since(start))
	}
	return b, err
}

func (s *Source) adjustWindow(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if took < quickTime {
		s.weight = max(1, s.weight/2)
	} else if took > slowTime {
		s.weight = min(Parallel, 2*s.weight)
	}
}
