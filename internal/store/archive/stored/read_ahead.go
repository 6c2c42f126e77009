package stored

import (
	"context"
	"runtime"
	"slices"
)

// A run is the chunks of one call of Expect, which one reader takes in order.
type run struct {
	ctx       context.Context
	next, end uint64
	// ahead counts its chunks that are being read, or wait to be taken.
	ahead int
	// left counts those not taken yet. When there are none, forget stops watching ctx.
	left   int
	forget func() bool
}

// An expected chunk belongs to a run. Once its read has begun, done is not nil.
type expected struct {
	run  *run
	done chan struct{}
	// wanted is closed when a reader comes for it.
	wanted chan struct{}
	search *search
}

func wantedNow() <-chan struct{} {
	wanted := make(chan struct{})
	close(wanted)
	return wanted
}

// Expect says that the chunks from first up to end will be asked for, in order,
// unless ctx ends. It returns at once.
func (f *Fetcher) Expect(ctx context.Context, first, end uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	r := &run{ctx: ctx, next: first, end: end}
	for chunk := first; chunk < end; chunk++ {
		if f.expected[chunk] == nil {
			f.expected[chunk] = &expected{run: r}
			r.left++
		}
	}
	if r.left == 0 {
		return
	}
	r.forget = context.AfterFunc(ctx, func() { f.abandon(r, first) })
	f.runs = append(f.runs, r)
	f.readAhead()
}

// readAhead starts reads while there is room, each for the run that has the fewest.
// Many readers work far apart, so the lowest chunks are not the most urgent.
func (f *Fetcher) readAhead() {
	room := f.mostAhead
	if !f.distant.Load() {
		room = min((room+1)/2, runtime.GOMAXPROCS(0)*5/4+4) // a disk needs only to keep ahead of the cores
	}
	if f.helpers.Load() != nil { // each takes several buffers
		room = (room + 1) / 2
	}
	for f.ahead < room && len(f.runs) > 0 {
		r := slices.MinFunc(f.runs, func(a, b *run) int { return a.ahead - b.ahead })
		chunk := r.next
		r.next++
		if r.next == r.end {
			f.runs = slices.DeleteFunc(f.runs, func(other *run) bool { return other == r })
		}
		e := f.expected[chunk]
		if e == nil || e.run != r {
			continue
		}
		r.ahead++
		f.ahead++
		e.done, e.wanted = make(chan struct{}), make(chan struct{})
		go func() {
			defer close(e.done)
			e.search = f.newSearch(r.ctx, chunk, e.wanted)
			if e.search != nil {
				e.search.readEarly()
			}
		}()
	}
}

// readEarly reads as many copies as the chunk is likely to take.
func (s *search) readEarly() {
	copies := 1
	if helpers := s.helpers(); helpers != nil {
		copies = min(len(*helpers), mostEarly)
	}
	for len(s.early) < copies {
		c := s.await()
		if c == nil {
			return
		}
		s.early = append(s.early, c)
	}
}

// take returns the search that was begun for a chunk, if any, and makes room for another.
func (f *Fetcher) take(chunk uint64, of *run) *search {
	f.mu.Lock()
	e := f.expected[chunk]
	if e == nil || of != nil && e.run != of {
		f.mu.Unlock()
		return nil
	}
	delete(f.expected, chunk)
	e.run.left--
	if e.run.left == 0 {
		e.run.forget()
	}
	if e.done == nil {
		f.mu.Unlock()
		return nil
	}
	e.run.ahead--
	f.ahead--
	f.readAhead()
	f.mu.Unlock()
	close(e.wanted)
	<-e.done
	return e.search
}

// abandon drops what is left of a run whose context has ended.
func (f *Fetcher) abandon(r *run, first uint64) {
	f.mu.Lock()
	f.runs = slices.DeleteFunc(f.runs, func(other *run) bool { return other == r })
	f.mu.Unlock()
	for chunk := first; chunk < r.end; chunk++ {
		if s := f.take(chunk, r); s != nil {
			s.close()
		}
	}
}
