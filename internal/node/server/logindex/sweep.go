package logindex

import (
	"context"
	"errors"
	"io"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/store/archive/excerpt"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// One holder's entries are scattered over the log, and each costs the block that it is in. After a recovery every member wants its
// own at once. So a sweep goes round the log, and reads each chunk once for all who wait. A rider gets on wherever the sweep is, and
// sits out the chunks for which its link has left it no room. journal/many-members-at-once.md has the other ways.

const (
	mostRiders = 2048
	// A rider may have mostQueued bytes waiting for its link, or leastQueued once all together have allQueued.
	mostQueued, leastQueued, allQueued = 4 << 20, 64 << 10, 128 << 20
	// retryChunk is the pause before a chunk that could not be read is tried again. A new replica is still fetching most.
	retryChunk = 2 * time.Second
	// idlePause is a worker's, while no rider can take a chunk.
	idlePause = 10 * time.Millisecond
	// keepAliveEvery tells a rider that its turn is yet to come, and this node when the rider has gone.
	keepAliveEvery = 2 * time.Second
)

// ErrFull means that the sweep has no room for another rider.
var ErrFull = errors.New("this server is making excerpts for too many readers; ask another, or try again")

type sweep struct {
	mu      sync.Mutex
	riders  []*Rider
	workers int
	queued  int
	// at is the next chunk to consider. Those in closed are being visited, or could not be read, and are passed over until then.
	at     uint64
	closed map[uint64]time.Time
}

// A Rider is one request on the sweep. The sweep's lock guards all but size and wants.
type Rider struct {
	sweep *sweep
	size  uint64
	wants []excerpt.Want
	left  excerpt.Left
	// parts have yet to be taken, and queued counts their bytes and those that are being sent.
	parts  [][]byte
	queued int
	more   chan struct{}
	// visits is how many are under way for it, and usual is the bytes that the last one gave it.
	visits, usual int
	ended         bool
}

// Board puts a request on the sweep. The log must have its tree, and the caller must go on to call Ride.
func (x *Index) Board(q *excerpt.Request) (*Rider, error) {
	s := &x.sweep
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.riders) == mostRiders {
		return nil, ErrFull
	}
	r := &Rider{sweep: s, size: q.Size, wants: q.Wants, left: slices.Clone(q.Left), more: make(chan struct{}, 1), usual: leastQueued}
	if s.riders = append(s.riders, r); s.workers == 0 {
		s.closed = map[uint64]time.Time{}
	}
	// The other cores are for lookups and writes.
	for ; s.workers < max(1, runtime.GOMAXPROCS(0)/4); s.workers++ {
		go x.work()
	}
	return r, nil
}

// Ride writes the rider's excerpt to w as it is found, and takes the rider off.
func (r *Rider) Ride(ctx context.Context, w io.Writer) error {
	defer r.leave()
	tick := time.NewTicker(keepAliveEvery)
	defer tick.Stop()
	for sent := 0; ; {
		batch, isLast := r.take(sent)
		if sent = len(batch); sent == 0 && !isLast {
			select {
			case <-r.more:
				continue
			case <-tick.C:
				batch = []byte(excerpt.KeepAlive)
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if _, err := w.Write(batch); err != nil || isLast {
			return err
		}
	}
}

// take frees the room of what was sent, and returns what is next. That is little, so that room comes free evenly.
func (r *Rider) take(sent int) (batch []byte, isLast bool) {
	r.sweep.mu.Lock()
	defer r.sweep.mu.Unlock()
	r.queue(-sent)
	for len(r.parts) > 0 && len(batch) < leastQueued {
		batch = append(batch, r.parts[0]...)
		r.parts = slices.Delete(r.parts, 0, 1)
	}
	return batch, len(r.parts) == 0 && (len(r.left) == 0 || r.ended)
}

func (r *Rider) queue(bytes int) { r.queued, r.sweep.queued = r.queued+bytes, r.sweep.queued+bytes }

func (r *Rider) leave() {
	s := r.sweep
	s.mu.Lock()
	defer s.mu.Unlock()
	r.queue(-r.queued)
	r.ended, s.riders = true, slices.DeleteFunc(s.riders, func(other *Rider) bool { return other == r })
}

func (r *Rider) room() int {
	switch {
	case r.ended:
		return 0
	case r.sweep.queued < allQueued:
		return mostQueued - r.queued
	}
	return leastQueued - r.queued
}

// canVisit reports whether it is likely to have room for what one more chunk gives.
func (r *Rider) canVisit() bool {
	return r.room() > (r.visits+1)*r.usual || r.visits == 0 && r.queued < leastQueued/2 && !r.ended
}

// hasRoom is room for a visit, which holds no lock.
func (r *Rider) hasRoom() bool {
	r.sweep.mu.Lock()
	defer r.sweep.mu.Unlock()
	return r.room() > 0
}

// give queues the part that covers a span. Nil ends the reply early, and its reader asks for the rest again.
func (r *Rider) give(done excerpt.Span, part []byte) {
	r.sweep.mu.Lock()
	defer r.sweep.mu.Unlock()
	if r.ended = r.ended || part == nil; !r.ended {
		r.left.Remove(done)
		r.parts = append(r.parts, part)
		r.queue(len(part))
	}
	select {
	case r.more <- struct{}{}:
	default:
	}
}

// A seat is a rider's in one visit.
type seat struct {
	*Rider
	// span is what it still lacks of the chunk, and given counts the bytes so far.
	span  excerpt.Span
	given int
}

// work visits chunks for as long as anybody rides.
func (x *Index) work() {
	v := &visit{Index: x}
	for {
		chunk, seats, goesOn := x.sweep.next()
		switch {
		case !goesOn:
			return
		case len(seats) == 0:
			time.Sleep(idlePause)
		default:
			x.sweep.finish(chunk, seats, v.serve(chunk, seats))
		}
	}
}

// next returns the first chunk on the way round that some riders can take, and those. Once none is left, the worker is to end.
func (s *sweep) next() (chunk uint64, seats []seat, goesOn bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.riders) == 0 {
		s.workers--
		return 0, nil, false
	}
	able, now := slices.DeleteFunc(slices.Clone(s.riders), func(r *Rider) bool { return !r.canVisit() }), time.Now()
	chunk, found := s.firstWanted(able, s.at, now)
	if !found {
		if chunk, found = s.firstWanted(able, 0, now); !found {
			return 0, nil, true
		}
	}
	for _, r := range able {
		if span := r.left.From(chunk).Within(excerpt.Chunk(chunk)); !span.IsEmpty() {
			seats = append(seats, seat{Rider: r, span: span})
			r.visits++
		}
	}
	s.at, s.closed[chunk] = chunk+1, now.Add(math.MaxInt64/2)
	return chunk, seats, true
}

func (s *sweep) firstWanted(riders []*Rider, chunk uint64, now time.Time) (uint64, bool) {
	for {
		for s.closed[chunk].After(now) {
			chunk++
		}
		nearest := uint64(math.MaxUint64)
		for _, r := range riders {
			if span := r.left.From(chunk); !span.IsEmpty() {
				nearest = min(nearest, span.First/segment.ChunkSize)
			}
		}
		if nearest == chunk || nearest == math.MaxUint64 {
			return chunk, nearest == chunk
		}
		chunk = nearest
	}
}

func (s *sweep) finish(chunk uint64, seats []seat, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.closed, chunk); err != nil {
		s.closed[chunk] = time.Now().Add(retryChunk)
	}
	for _, seat := range seats {
		if seat.visits--; seat.given > 0 {
			seat.usual = seat.given
		}
	}
}
