package stored

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/store/archive/segment"
)

// indexLife is how long what a source said of a segment stands. Files are replaced,
// and nodes come back.
const indexLife = time.Minute

// An openSegment is what the sources have said of one segment, each asked at most once.
type openSegment struct {
	n       uint64
	opened  time.Time
	indexes []func() (*segment.Index, error)
	hints   []func() segment.HintsTable
	layouts func() *layouts
	// home is the source that was asked last, or -1. It has sent the dictionary already.
	home atomic.Int32
	// words is the first dictionary that came.
	words atomic.Pointer[[]byte]
}

// segment returns what is known of the segment that holds a chunk.
func (f *Fetcher) segment(ctx context.Context, chunk uint64) *openSegment {
	n := chunk / segment.Chunks
	f.mu.Lock()
	defer f.mu.Unlock()
	var seg *openSegment
	if i := slices.IndexFunc(f.recent, func(s *openSegment) bool { return s.n == n }); i >= 0 {
		seg = f.recent[i]
		f.recent = slices.Delete(f.recent, i, i+1)
	}
	if seg == nil || time.Since(seg.opened) > indexLife {
		// Other searches will share these requests, and each has its own time limit.
		seg = openOnDemand(context.WithoutCancel(ctx), f.sources, n)
	}
	if len(f.recent) > f.mostSegments() {
		f.recent = slices.Delete(f.recent, 0, 1)
	}
	f.recent = append(f.recent, seg)
	return seg
}

// mostSegments bounds the dictionaries in memory. Only those of nodes are dear to get again.
func (f *Fetcher) mostSegments() int {
	if f.distant.Load() {
		return f.mostAhead * 2 / 3
	}
	return min(f.mostAhead*2/3, runtime.GOMAXPROCS(0)*3/2+3)
}

func openOnDemand(ctx context.Context, sources []*Source, n uint64) *openSegment {
	seg := &openSegment{n: n, opened: time.Now()}
	seg.home.Store(-1)
	seg.layouts = sync.OnceValue(func() *layouts { return askForHeaders(ctx, seg, sources) })
	for _, src := range sources {
		seg.indexes = append(seg.indexes, sync.OnceValues(func() (*segment.Index, error) {
			x, err := src.index(ctx, n)
			if err == nil {
				seg.shareWords(x)
			}
			return x, err
		}))
		seg.hints = append(seg.hints, sync.OnceValue(func() segment.HintsTable { return src.hintsTable(ctx, n) }))
	}
	return seg
}

// shareWords gives equal dictionaries one memory, so that a scan which has worked
// out a dictionary's keys need not start again when the source changes.
func (seg *openSegment) shareWords(x *segment.Index) {
	words := x.Words
	if !seg.words.CompareAndSwap(nil, &words) && bytes.Equal(*seg.words.Load(), words) {
		x.Words = *seg.words.Load()
	}
}

func (s *Source) index(ctx context.Context, n uint64) (x *segment.Index, err error) {
	err = s.request(ctx, 0, func(ctx context.Context) error {
		x, err = s.files.index(ctx, n)
		return err
	})
	return x, err
}

// hintsTable returns nil if there is none.
func (s *Source) hintsTable(ctx context.Context, n uint64) segment.HintsTable {
	table, err := s.read(ctx, segment.HintsName(n), segment.Extent{Length: segment.HintsTableLen}, make([]byte, align))
	if err != nil {
		return nil
	}
	return table
}
