package stored

import (
	"bytes"
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A Fetcher gets stored chunks from its sources. It is safe for concurrent use, and
// is a replay's stage.Stored.
type Fetcher struct {
	// OneByOne, if set before the first use, has each node's chunk read by itself. It is for a caller that must
	// know that Found.Source holds all of the chunk. See joint_read.go.
	OneByOne bool
	// NoHints, if set likewise, spares the link a fourteenth. It is for a caller that checks few signatures.
	NoHints bool
	// Before, if set likewise, is called before a chunk is sought, and so also ahead of its reader. It may put the chunk into a growing source.
	Before func(ctx context.Context, chunk uint64)

	sources       []*Source
	hash          func(chunk uint64) (merkle.Hash, bool)
	chunks, hints buffers
	// mostAhead is how many chunks are read ahead while they are distant, which is
	// while the last came from a node. Disks get half as many at most.
	mostAhead  int
	distant    atomic.Bool
	checksLeft atomic.Int32
	helpers    atomic.Pointer[[]int]
	choosing   sync.Mutex

	mu       sync.Mutex
	recent   []*openSegment // the most recently used last
	expected map[uint64]*expected
	runs     []*run // those with reads yet to begin, the oldest first
	ahead    int
}

// aheadForTheLink is how many chunks are read ahead besides those that the cores are about to use.
const aheadForTheLink = 24

// NewFetcher returns a fetcher, which needs no closing. Hash gives a chunk's true
// hash, or false for one that is not to be fetched. It may be slow.
func NewFetcher(sources []*Source, hash func(chunk uint64) (merkle.Hash, bool)) *Fetcher {
	return &Fetcher{
		sources: sources, hash: hash, expected: map[uint64]*expected{},
		chunks: buffers{unit: 2 << 20}, hints: buffers{unit: align},
		mostAhead: int(min(uint64(2*runtime.GOMAXPROCS(0)+aheadForTheLink), memory.Allowed()/16/usualChunk+1)),
	}
}

// Frugal has f read no further ahead on a large machine than on a small one, for a node that
// holds a state beside it. Call it before the first use.
func (f *Fetcher) Frugal() *Fetcher {
	f.mostAhead = min(f.mostAhead, aheadForTheLink)
	return f
}

// Found says where a proven chunk came from. Sources go by their positions.
type Found struct {
	// Packed lasts as long as the call that shows it.
	*segment.Packed
	// Source held it whole, or is -1 if its blocks came from several.
	Source int
	// Damaged sources were proven not to hold it whole. Doubted ones were passed over, and may.
	Damaged, Doubted []int
}

// Offer shows prove the chunk of one source after another, with its true hash, and
// then mixtures of them. It reports whether prove accepted one. The bytes last only
// during that call, but for the words, which never change.
func (f *Fetcher) Offer(ctx context.Context, chunk uint64, prove func(p *segment.Packed, want entry.Hash) bool) bool {
	return f.Find(ctx, chunk, prove, func(Found) {})
}

// Find is Offer for a caller that wants to know what was accepted.
func (f *Fetcher) Find(ctx context.Context, chunk uint64, prove func(p *segment.Packed, want entry.Hash) bool, use func(Found)) bool {
	s := f.take(chunk, nil)
	if s != nil && s.ctx.Err() != nil { // whoever expected it has gone
		s.close()
		s = nil
	}
	if s == nil {
		s = f.newSearch(ctx, chunk, wantedNow())
	}
	if s == nil {
		return false
	}
	defer s.close()
	defer context.AfterFunc(ctx, s.cancel)()
	hints := sync.OnceValue(func() []byte { return s.hints.wait() })
	found, ok := s.prove(func(p *segment.Packed) bool {
		p.Hints = hints()
		return prove(p, entry.Hash(s.want))
	})
	if !ok {
		return false
	}
	if found.HintsFailed && found.Hints != nil {
		s.hints.asking.Load().demerit(falseHints)
	}
	found.Doubted = append(found.Doubted, s.lacking...)
	s.cancel() // A scan uses the chunk for long, and a read that has lost its race would run to its end meanwhile.
	use(found)
	return true
}

// Holds reports whether a source stores a chunk as the very bytes of a proven one.
// If not, it may still hold the same entries.
func (f *Fetcher) Holds(ctx context.Context, source int, chunk uint64, proven *segment.Packed) bool {
	s := f.newSearch(ctx, chunk, wantedNow())
	if s == nil {
		return false
	}
	defer s.close()
	c := s.read(source)
	defer s.release(c)
	return c.err == nil && bytes.Equal(c.Blocks, proven.Blocks) && bytes.Equal(c.Words, proven.Words)
}
