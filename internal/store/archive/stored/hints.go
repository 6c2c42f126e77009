package stored

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/store/archive/segment"
)

const (
	// hintsWait is about what a chunk's hints save, and so the longest to wait for a node's.
	hintsWait = 25 * time.Millisecond
	// Sources are asked for hints in order of their demerits, counted in falseHints.
	// That is what false hints earn, and late ones earn 1.
	falseHints = 16
	// leastForHints is the bytes a second below which hints take longer to cross a link than they save.
	leastForHints = float64(hintsBytes * (time.Second / hintsWait))
)

// A hintsRead looks for one chunk's hints, beside the search for the chunk.
type hintsRead struct {
	asking     atomic.Pointer[Source]
	done       chan struct{}
	buf, bytes []byte
}

// readHints starts to look in every source, the likeliest first.
func (s *search) readHints(home int) *hintsRead {
	h := &hintsRead{done: make(chan struct{})}
	go func() {
		defer close(h.done)
		for _, i := range s.hintsOrder(home) {
			src := s.f.sources[i]
			if s.ctx.Err() != nil {
				return
			}
			h.asking.Store(src)
			at, ok := s.seg.hints[i]().Locate(s.chunk, s.want)
			if !ok {
				continue
			}
			if h.buf == nil {
				h.buf = s.f.hints.get(segment.MaxHints)
			}
			if b, err := src.read(s.ctx, segment.HintsName(s.seg.n), at, h.buf); err == nil {
				h.bytes = b
				return
			}
		}
	}()
	return h
}

func (s *search) hintsOrder(home int) []int {
	type candidate struct{ source, standing, demerits, away int }
	if s.f.NoHints {
		return nil
	}
	var all []candidate
	for i, src := range s.f.sources {
		standing, _ := src.rank()
		// A growing source took the hints with the chunk, if a node had any.
		if standing >= resting && i != home || src.remote && s.f.sources[home].claims != nil || src.route.IsNarrowerThan(leastForHints) {
			continue
		}
		src.mu.Lock()
		all = append(all, candidate{
			source:   i,
			standing: int(standing),
			demerits: src.demerits / falseHints,
			away:     (i - home + len(s.f.sources)) % len(s.f.sources),
		})
		src.mu.Unlock()
	}
	slices.SortFunc(all, func(a, b candidate) int { return cmp.Or(a.demerits-b.demerits, a.standing-b.standing, a.away-b.away) })
	order := make([]int, len(all))
	for i, c := range all {
		order[i] = c.source
	}
	return order
}

// wait returns the hints, or nil if there are none or they are late.
func (h *hintsRead) wait() []byte {
	for waited := time.Duration(0); waited < diskDrags; waited += hintsWait {
		select {
		case <-h.done:
			return h.bytes
		case <-time.After(hintsWait):
		}
		if src := h.asking.Load(); src != nil && src.remote {
			src.demerit(1)
			break
		}
	}
	return nil
}

func (s *Source) demerit(n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.demerits += n
}
