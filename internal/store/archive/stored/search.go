package stored

import (
	"context"
	"errors"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/uncached"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A second source is asked beside one that has taken this long, and also dragFactor
// times as long as the second usually does, but not while the link is full.
const (
	nodeDrags   = time.Second
	diskDrags   = 5 * time.Second
	dragFactor  = 3
	crowdedPoll = 250 * time.Millisecond
)

var errTooLarge = errors.New("too many large chunks are in memory")

// A copyOf is one source's bytes of a chunk, or why there are none.
type copyOf struct {
	segment.Packed
	source int
	buf    []byte
	err    error
	// joint are the nodes that supplied it, if it was read jointly. The last is source.
	joint []holder
}

// A search asks source after source for one chunk. One goroutine uses it at a time.
type search struct {
	f      *Fetcher
	ctx    context.Context
	cancel context.CancelFunc
	chunk  uint64
	want   merkle.Hash
	seg    *openSegment
	hints  *hintsRead
	// wanted is closed once a reader waits for the chunk.
	wanted       <-chan struct{}
	triedJointly bool

	asked   []int
	running []int // the oldest first
	arrived chan *copyOf
	// early are the copies that were read ahead, and held all that are still in memory.
	early, held []*copyOf
	// lacking are the directories that were asked in vain.
	lacking []int
}

// newSearch returns nil for a chunk that has no known hash.
func (f *Fetcher) newSearch(ctx context.Context, chunk uint64, wanted <-chan struct{}) *search {
	want, ok := f.hash(chunk)
	if !ok {
		return nil
	}
	if f.Before != nil {
		f.Before(ctx, chunk)
	}
	s := &search{f: f, chunk: chunk, want: want, wanted: wanted, seg: f.segment(ctx, chunk), arrived: make(chan *copyOf, len(f.sources))}
	s.ctx, s.cancel = context.WithCancel(ctx)
	return s
}

// best returns the source to ask next, or -1. Directories on one device are taken
// in their order, and different devices and nodes share the work.
func (s *search) best() int {
	if helper := s.nextHelper(); helper >= 0 {
		return helper
	}
	best := -1
	bestStanding := barred
	var bestWait time.Duration
	var devices []string
	for _, i := range s.running {
		devices = append(devices, s.f.sources[i].device)
	}
	for i, src := range s.f.sources {
		if slices.Contains(s.asked, i) || slices.Contains(devices, src.device) || src.claims != nil && !src.claims(s.chunk, s.want) {
			continue
		}
		devices = append(devices, src.device)
		standing, wait := src.rank()
		if int(s.seg.home.Load()) == i {
			wait /= 3
		}
		if standing < bestStanding || standing == bestStanding && wait < bestWait {
			best, bestStanding, bestWait = i, standing, wait
		}
	}
	return best
}

// nextHelper returns a source that helped to mend an earlier chunk, or -1.
func (s *search) nextHelper() int {
	helpers := s.helpers()
	if helpers == nil || len(s.running) > 0 { // one that drags is raced by the best of all
		return -1
	}
	for _, i := range *helpers {
		if standing, _ := s.f.sources[i].rank(); standing < resting && !slices.Contains(s.asked, i) {
			return i
		}
	}
	return -1
}

// askAnother starts a read from the best source that is left, if any.
func (s *search) askAnother() {
	// Choosing and counting are one step, or a burst of searches would all choose alike.
	s.f.choosing.Lock()
	defer s.f.choosing.Unlock()
	i := s.best()
	if i < 0 {
		return
	}
	s.asked, s.running = append(s.asked, i), append(s.running, i)
	s.seg.home.Store(int32(i))
	end := s.f.sources[i].begin()
	if s.hints == nil {
		s.hints = s.readHints(i)
	}
	go func() {
		c := s.read(i)
		end(c.err == nil)
		s.arrived <- c
	}()
}

func (s *search) read(source int) *copyOf {
	c := &copyOf{source: source}
	x, err := s.index(source)
	if err != nil {
		c.err = err
		return c
	}
	at, ok := x.Locate(s.chunk, s.want)
	if !ok {
		c.err = segment.ErrAbsent
		return c
	}
	if c.buf = s.f.chunks.get(at.Length); c.buf == nil && s.triedJointly { // Its tiles would take more memory still.
		c.buf = s.awaitBuffer(at.Length)
	}
	if c.buf == nil {
		c.err = errTooLarge
		return c
	}
	b, err := s.f.sources[source].readInTurn(s.ctx, s.seg.n, at, c.buf)
	if err != nil {
		c.err = err
		s.f.chunks.put(c.buf)
		c.buf = nil
		return c
	}
	c.Packed = x.Packed(s.chunk, b)
	return c
}

// index returns a source's index of the segment. That of a growing source may be from before it had the chunk, or before its file was replaced.
func (s *search) index(source int) (*segment.Index, error) {
	x, err := s.seg.indexes[source]()
	if src := s.f.sources[source]; src.claims != nil && (err != nil || !s.isCurrent(src, x)) {
		return src.index(s.ctx, s.seg.n)
	}
	return x, err
}

// isCurrent reports whether an index has the chunk where a directory's file has it now.
func (s *search) isCurrent(src *Source, x *segment.Index) bool {
	was, had := x.Locate(s.chunk, s.want)
	if !had {
		return false
	}
	b, err := src.read(s.ctx, segment.Name(s.seg.n), segment.Extent{Length: segment.HeaderLen}, uncached.Buffer(align))
	if err != nil {
		return false
	}
	header, err := segment.ParseHeader(b)
	at, _ := header.Locate(s.chunk, s.want)
	return err == nil && at == was
}

// next returns a copy that it has not returned before, or nil if there are no more.
func (s *search) next() *copyOf {
	if len(s.early) == 0 {
		return s.await()
	}
	c := s.early[0]
	s.early = s.early[1:]
	return c
}

func (s *search) await() *copyOf {
	for s.ctx.Err() == nil {
		if s.isJointsTurn() {
			if c := s.readJointly(); c != nil {
				return c
			}
		}
		wait := crowdedPoll
		if !s.waitsForLink() {
			s.askAnother()
			if len(s.running) == 0 {
				return nil
			}
			wait = s.patience()
		}
		select {
		case <-s.ctx.Done():
		case <-time.After(wait):
		case c := <-s.arrived:
			if s.receive(c) {
				return c
			}
		}
	}
	return nil
}

// waitsForLink reports whether the latest read is slow only because the link is full. A source that
// holds back just this chunk is raced all the same, once the others have run out of work.
func (s *search) waitsForLink() bool {
	return len(s.running) > 0 && s.f.sources[s.running[len(s.running)-1]].route.Crowded()
}

// patience is how long to wait before asking yet another source.
func (s *search) patience() time.Duration {
	least := diskDrags
	if s.f.sources[s.running[len(s.running)-1]].remote {
		least = nodeDrags
	}
	if other := s.best(); other >= 0 {
		return max(least, dragFactor*s.f.sources[other].usualTime())
	}
	return least
}

// receive takes note of a read that has ended, and reports whether it gave bytes.
func (s *search) receive(c *copyOf) bool {
	at := slices.Index(s.running, c.source)
	if c.err == nil {
		for _, overtaken := range s.running[:at] {
			s.f.sources[overtaken].fault(false)
		}
		s.held = append(s.held, c)
	} else if !s.f.sources[c.source].remote {
		s.lacking = append(s.lacking, c.source)
	}
	s.running = slices.Delete(s.running, at, at+1)
	return c.err == nil
}

func (s *search) release(c *copyOf) {
	s.f.chunks.put(c.buf)
	c.buf, c.Packed = nil, segment.Packed{}
}

// close stops the reads that are left, and gives back all memory.
func (s *search) close() {
	s.cancel()
	for _, c := range s.held {
		s.release(c)
	}
	go func() { // a disk's read cannot be stopped
		for range s.running {
			s.release(<-s.arrived)
		}
		if s.hints != nil {
			<-s.hints.done
			s.f.hints.put(s.hints.buf)
		}
	}()
}
