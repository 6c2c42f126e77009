package stored

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// The nodes on a measured link are first read jointly, as if they were one: any of them may send the
// dictionary, and one may finish a chunk that another began. So no byte crosses the link twice.
// Only if the result is false are they asked one by one, which shows whose fault that is.

// jointHintsWait is how long a chunk that has crossed the link waits for its hints, which may be kept with it.
const jointHintsWait = 2 * time.Second

// isJointsTurn reports whether the next source to ask is such a node, and none of them has been asked.
func (s *search) isJointsTurn() bool {
	if s.triedJointly || s.f.OneByOne || len(s.running) > 0 || s.helpers() != nil {
		return false
	}
	next := s.best()
	return next >= 0 && s.f.sources[next].route != nil
}

// readJointly returns nil if the nodes do not give the chunk.
func (s *search) readJointly() *copyOf {
	s.triedJointly = true
	holders := s.likelyHolders(segment.MaxPacked)
	if len(holders) == 0 {
		return nil
	}
	length := s.extentIn(slices.MaxFunc(holders, s.byLength)).Length
	c := &copyOf{buf: s.awaitBuffer(length)}
	s.held = append(s.held, c)
	if c.buf != nil {
		s.seg.layouts().index(holders[0].Header) // It is nearly always the one, and comes beside the chunk.
		c.joint = s.download(c.buf[:length], s.f.sources[holders[0].source].route)
	}
	if c.joint == nil || !s.addWords(c) {
		s.release(c)
		return nil
	}
	select {
	case <-s.hints.done:
	case <-time.After(jointHintsWait):
		if late := s.hints.asking.Load(); late != nil {
			late.demerit(falseHints)
		}
	}
	return c
}

func (s *search) extentIn(h holder) segment.Extent {
	at, _ := h.Locate(s.chunk, s.want)
	return at
}

func (s *search) byLength(a, b holder) int { return s.extentIn(a).Length - s.extentIn(b).Length }

// likelyHolders returns the nodes that claim the chunk in at most so many bytes. It leaves out those
// that have lied or lately failed, and those that would pad the chunk, for as long as there are others.
func (s *search) likelyHolders(most int) []holder {
	holders := s.seg.layouts().holders(s.ctx, func(h *segment.Header) bool {
		at, ok := h.Locate(s.chunk, s.want)
		return ok && at.Length <= most
	})
	sound := slices.DeleteFunc(slices.Clone(holders), func(h holder) bool {
		standing, _ := s.f.sources[h.source].rank()
		return standing >= resting || s.f.sources[h.source].lied.Load()
	})
	if len(sound) == 0 {
		return holders
	}
	least := s.extentIn(slices.MinFunc(sound, s.byLength)).Length
	return slices.DeleteFunc(sound, func(h holder) bool { return s.extentIn(h).Length > least+least/4 })
}

// awaitBuffer waits for room while the chunk is only expected. Once a reader waits for it, there must be room.
func (s *search) awaitBuffer(length int) []byte {
	for {
		if buf := s.f.chunks.get(length); buf != nil {
			return buf
		}
		select {
		case <-s.wanted:
			return s.f.chunks.getWithin(length, anyBytes)
		case <-s.ctx.Done():
			return nil
		case <-time.After(crowdedPoll):
		}
	}
}

// download waits for the chunk's turn on the link, and returns the nodes that supplied it, or nil.
func (s *search) download(buf []byte, route *fetch.Route) (suppliers []holder) {
	done, err := route.Queue(s.ctx, s.chunk, len(buf))
	if err != nil {
		return nil
	}
	defer done()
	holders := s.likelyHolders(len(buf)) // More is known of them after the wait.
	var offers []fetch.Offer
	for _, h := range holders {
		offer := s.f.sources[h.source].offer(s.seg.n, s.extentIn(h))
		open := offer.Open
		offer.Open = func(ctx context.Context, from int) (io.ReadCloser, error) {
			if s.hints == nil {
				s.hints = s.readHints(h.source)
			}
			return open(ctx, from)
		}
		offers = append(offers, offer)
	}
	positions, _ := fetch.Download(s.ctx, buf, offers) // Each node is then asked by itself.
	for _, i := range positions {
		suppliers = append(suppliers, holders[i])
	}
	return suppliers
}

// addWords completes a joint copy, and reports whether its dictionary came.
func (s *search) addWords(c *copyOf) bool {
	last := c.joint[len(c.joint)-1]
	shared := s.seg.layouts().index(last.Header)
	select {
	case <-shared.done:
	case <-s.ctx.Done():
		return false
	}
	if shared.err == nil {
		c.source, c.Packed = last.source, shared.index.Packed(s.chunk, c.buf[:s.extentIn(last).Length])
	}
	return shared.err == nil
}

// ascribe makes a joint copy that was not accepted into one node's own, with that node's
// dictionary. It reports false if the bytes are not all that node's.
func (s *search) ascribe(c *copyOf) bool {
	if len(c.joint) > 1 {
		return false
	}
	x, err := s.index(c.source)
	if err != nil {
		return false
	}
	at, _ := x.Locate(s.chunk, s.want)
	if at != s.extentIn(c.joint[0]) {
		return false
	}
	s.asked, c.joint, c.Packed = append(s.asked, c.source), nil, x.Packed(s.chunk, c.buf[:at.Length])
	return true
}

// hintsBytes is about what the hints of a chunk take.
const hintsBytes = 7 * segment.ChunkSize

// Bytes returns about how much the nodes on a measured link would send for these chunks, by their headers.
func (f *Fetcher) Bytes(ctx context.Context, chunks []uint64) uint64 {
	var bytes atomic.Uint64
	var group errgroup.Group
	group.SetLimit(Parallel)
	for len(chunks) > 0 {
		count, _ := slices.BinarySearch(chunks, (chunks[0]/segment.Chunks+1)*segment.Chunks)
		part := chunks[:count]
		chunks = chunks[count:]
		group.Go(func() error {
			s := &search{f: f, ctx: ctx, seg: f.segment(ctx, part[0])}
			for _, s.chunk = range part {
				s.want, _ = f.hash(s.chunk)
				if holders := s.likelyHolders(segment.MaxPacked); len(holders) > 0 {
					bytes.Add(uint64(s.extentIn(holders[0]).Length + hintsBytes))
				}
			}
			return nil
		})
	}
	_ = group.Wait() // none fails
	return bytes.Load()
}
