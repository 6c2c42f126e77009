package logindex

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/excerpt"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// One holder's entries are scattered over the log, and each costs the block that it is in. After a recovery every member wants its
// own at once. So a sweep goes round the log, and reads each chunk once for all who wait. A rider gets on wherever the sweep is, and
// sits out the chunks for which its link has left it no room. journal/many-members-at-once.md has the other ways.

const (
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
	shares
	// at is the next chunk to consider. Those in closed are being visited, or could not be read, and are passed over until then.
	at     uint64
	closed map[uint64]time.Time
}

// A Rider is one request on the sweep. The sweep's lock guards all but size and onlyIndexes.
type Rider struct {
	sweep       *sweep
	share       *share
	places      int
	size        uint64
	onlyIndexes bool
	wants       []excerpt.Want
	left        excerpt.Left
	// parts have yet to be taken, and queued counts their bytes and those that are being sent.
	parts  [][]byte
	queued int
	more   chan struct{}
	// visits is how many are under way for it, and usual is the bytes that the last one gave it.
	visits, usual int
	// spent is the work that it has cost.
	spent int64
	ended bool
}

// Board puts a request on the sweep. The log must have its tree, and the caller must go on to call Ride.
// If the sweep is full, the address with the most places loses its newest riders.
func (x *Index) Board(q *excerpt.Request, from netip.Addr) (*Rider, error) {
	s := &x.sweep
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.workers == 0 {
		s.closed, s.of = map[uint64]time.Time{}, map[netip.Prefix]*share{}
	}
	r := &Rider{
		sweep: s, share: s.shareOf(from), places: placesOf(q), size: q.Size, onlyIndexes: q.OnlyIndexes,
		wants: q.Wants, left: slices.Clone(q.Left), more: make(chan struct{}, 1), usual: leastQueued,
	}
	for s.places+r.places > allPlaces {
		largest := s.largest()
		if largest.places <= r.share.places+r.places {
			s.forget()
			return nil, ErrFull
		}
		newest := len(s.riders) - 1
		for s.riders[newest].share != largest {
			newest--
		}
		s.riders[newest].getOff()
	}
	s.hold(r.share, r.places)
	s.riders = append(s.riders, r)
	// The other cores are for lookups and writes.
	for ; s.workers < max(1, runtime.GOMAXPROCS(0)/4); s.workers++ {
		go x.work()
	}
	return r, nil
}

// HasTree reports whether the log begins with that tree.
func (x *Index) HasTree(size uint64, root entry.Hash) bool {
	own, err := merkle.Root(x.log, size)
	return err == nil && own == merkle.Hash(root)
}

// CanBegin reports whether the log has the first entry that a request is for. A new replica fetches the oldest last.
func (x *Index) CanBegin(q *excerpt.Request) bool {
	if len(q.Left) == 0 {
		return true
	}
	s := scratches.Get().(*scratch)
	defer x.release(s)
	s.buf.Limit, s.buf.Strict = largeBlock, true
	_, err := x.log.Read(q.Left[0].First, 1, &s.buf)
	return err == nil || errors.Is(err, segment.ErrLimit)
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
	r.sweep.mu.Lock()
	defer r.sweep.mu.Unlock()
	r.getOff()
	r.queue(-r.queued)
}

// getOff frees all but what is being sent, and ends the reply. Its reader asks for the rest again.
func (r *Rider) getOff() {
	s := r.sweep
	for _, part := range r.parts {
		r.queue(-len(part))
	}
	s.hold(r.share, -r.places)
	r.ended, r.places, r.parts, r.wants, r.left = true, 0, nil, nil, nil
	s.riders = slices.DeleteFunc(s.riders, func(other *Rider) bool { return other == r })
	r.wake()
}

func (r *Rider) wake() {
	select {
	case r.more <- struct{}{}:
	default:
	}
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

// mayGoOn reports whether it has room, and its address has paid. It is for a visit, which holds no lock.
func (r *Rider) mayGoOn() bool {
	r.sweep.mu.Lock()
	defer r.sweep.mu.Unlock()
	return r.room() > 0 && r.sweep.isPaid(r.share)
}

// give queues the part that covers a span, and charges for it. Nil ends the reply early, and its reader asks for the rest again.
func (r *Rider) give(done excerpt.Span, part []byte, work int) {
	r.sweep.mu.Lock()
	defer r.sweep.mu.Unlock()
	r.sweep.charge(r.share, work)
	r.spent += int64(work)
	if r.ended = r.ended || part == nil; !r.ended {
		r.left.Remove(done)
		r.parts = append(r.parts, part)
		r.queue(len(part))
	}
	r.wake()
}

// A seat is a rider's in one visit.
type seat struct {
	*Rider
	wants []excerpt.Want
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
	chunk, paid := s.choose(able, now)
	if paid == nil && s.forgiveLeast(able) {
		chunk, paid = s.choose(able, now)
	}
	if paid == nil {
		return 0, nil, true
	}
	s.earn(able)
	// Whoever comes first can use up all that its address has earned, and behind a proxy all have one address.
	slices.SortStableFunc(paid, func(a, b *Rider) int { return cmp.Compare(a.spent, b.spent) })
	for _, r := range paid {
		if span := r.left.From(chunk).Within(excerpt.Chunk(chunk)); !span.IsEmpty() {
			seats = append(seats, seat{Rider: r, wants: r.wants, span: span})
			r.visits++
		}
	}
	s.at, s.closed[chunk] = chunk+1, now.Add(math.MaxInt64/2)
	return chunk, seats, true
}

// choose returns the riders that have paid, and the next chunk that any of them lacks. If there is none, they are nil.
func (s *sweep) choose(able []*Rider, now time.Time) (chunk uint64, paid []*Rider) {
	paid = slices.DeleteFunc(slices.Clone(able), func(r *Rider) bool { return !s.isPaid(r.share) })
	for _, from := range []uint64{s.at, 0} {
		if chunk, found := s.firstWanted(paid, from, now); found {
			return chunk, paid
		}
	}
	return 0, nil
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
