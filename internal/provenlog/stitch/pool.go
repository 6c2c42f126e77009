package stitch

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"meridian.example/cadastre/internal/crypto/merkle"
)

// A Pool is a set of sources and what has been learned from reading them.
// It is safe for concurrent use.
type Pool struct {
	// NewMender, if set before the pool is used, gives each reader a quicker way to
	// piece a whole chunk together.
	NewMender func(*Tree) MendFunc
	// Rescue, if set by then, returns what can be mended of a full chunk that no MendFunc
	// gives whole, with nil for the rest. Like any guess, an entry counts only if it hashes.
	Rescue func(s Span, want Hash) [][]byte
	// GivenUp, if set by then, is what earlier recoveries gave up. A copy that lacks only that is whole.
	GivenUp merkle.Holes
	// Sound, if set by then, reports whether an entry looks unaltered. It only steers the search.
	Sound func(entry []byte) bool
	// Proven, if set by then, is shown each chunk that a reader has read, before the reader's caller.
	Proven func(*Tree, Chunk)
	// Searches, if set by then, is shared with other pools.
	Searches *Searches

	ctx          context.Context
	sources      []Source
	order        []int // in which to read them
	distantTiles cache[tileKey, [][]byte]
	size         uint64 // the largest that any source claims
	copies       cache[copyKey, *chunkCopy]
	copySets     cache[uint64, *copySet]
	rescues      cache[rescueKey, *chunkCopy]
	memo         memo // guesses for chunks and larger nodes
	// held maps a chunk to the copySet that a reader holds. Each takes a place in holding,
	// which bounds their memory.
	held    sync.Map
	holding chan struct{}

	patience patience
	huge     *hugeChunks

	guide guide
	// pins is set only in a guide's pool and its pairs. It maps a Span to its Hash.
	pins      *sync.Map
	pruned    prunedNodes
	undecided *sync.Map // Hash to Span

	pairing sync.Once
	paired  []*Pool
	// The pool of a pair or a guide has a parent, in which its sources are these members.
	parent  *Pool
	members []int
	wins    atomic.Int64
}

type copyKey struct {
	source int
	chunk  uint64
}

type rescueKey struct {
	chunk Span
	want  Hash
}

// NewPool returns a pool that reads the sources of each Place in the order given, so the cheapest
// should come first. The order never changes what is proven. Once ctx ends,
// searches give up early: check ctx before believing that something is missing.
func NewPool(ctx context.Context, sources ...Source) *Pool {
	p := &Pool{ctx: ctx, sources: sources, undecided: new(sync.Map), huge: new(hugeChunks)}
	p.order = byPlace(sources)
	p.copies.limit, p.distantTiles.limit = 3*len(sources), 3*len(sources)
	p.copySets.limit, p.rescues.limit = 3, 3
	whole := 0
	for _, src := range sources {
		p.size = max(p.size, src.Size())
		if _, sparse := src.(*Sparse); !sparse {
			whole++
		}
	}
	p.holding = make(chan struct{}, max(1, heldCopies/max(1, whole)))
	return p
}

// over returns a pool of other sources, that knows the same of the log.
func (p *Pool) over(sources ...Source) *Pool {
	other := NewPool(p.ctx, sources...)
	other.GivenUp, other.Sound, other.Rescue, other.undecided = p.GivenUp, p.Sound, p.Rescue, p.undecided
	other.huge = p.huge
	return other
}

func (p *Pool) copyOf(source int, chunk uint64) *chunkCopy {
	if p.parent != nil {
		return p.parent.copyOf(p.members[source], chunk)
	}
	if set, ok := p.held.Load(chunk); ok {
		return set.(*copySet).copies[source]
	}
	return p.copies.get(copyKey{source, chunk}, func() *chunkCopy { return readCopy(p.sources[source], chunk, p.GivenUp) })
}

// ForgetNearCopies lets go of the chunks that were read whole from near sources, which take 20 MB each.
func (t *Tree) ForgetNearCopies() {
	t.pool.copies.forget(func(k copyKey) bool { return placeOf(t.pool.sources[k.source]) == Near })
}

// rescued returns the parts of a chunk that can be mended from its stored bytes. A lost word
// of a dictionary spoils entries in every tile, too many for a search among decoded entries.
func (p *Pool) rescued(chunk Span, want Hash) *chunkCopy {
	if p.Rescue == nil || chunk.Len() != ChunkSize || want == (Hash{}) {
		return newCopy(chunk.First/ChunkSize, nil, nil)
	}
	return p.rescues.get(rescueKey{chunk, want}, func() *chunkCopy {
		return newCopy(chunk.First/ChunkSize, p.Rescue(chunk, want), p.GivenUp)
	})
}

// guesses returns the hashes that the sources suggest for a tree node.
func (p *Pool) guesses(s Span, effort Effort) []guess {
	if pinned := p.pinned(s); pinned != nil {
		return pinned
	}
	if s.Len() < ChunkSize {
		if s.First >= p.size {
			return nil
		}
		return p.copySet(s.First/ChunkSize).guesses(s, effort)
	}
	return p.memo.get(s, effort, func() []guess {
		if s.First >= p.size || p.ctx.Err() != nil {
			return nil
		}
		if s.Len() == ChunkSize {
			return p.chunkGuesses(s, effort)
		}
		return settle(append(p.storedGuesses(s), p.fromChildren(s, effort, p.guesses)...))
	})
}

func (p *Pool) storedGuesses(s Span) []guess {
	var found []guess
	for i, src := range p.sources {
		found = addGuess(found, stored(src, s), i)
	}
	return found
}

// mustRead reports whether a whole chunk's stored hashes are too little to go on.
func (p *Pool) mustRead(s Span, effort Effort) bool {
	n := len(p.storedGuesses(s))
	return s.End <= p.size && (n == 0 || effort >= readAll || effort >= readDisputed && n > 1)
}

// chunkGuesses guesses the hash of a whole chunk. When it has to read entries it
// reads the next few chunks too, since the search walks left to right on one core.
func (p *Pool) chunkGuesses(s Span, effort Effort) []guess {
	if !p.mustRead(s, effort) {
		return settle(p.storedGuesses(s))
	}
	var wg sync.WaitGroup
	next := s
	for range runtime.GOMAXPROCS(0) / 4 {
		next = Span{next.End, next.End + ChunkSize}
		if ahead := next; p.pins == nil && p.mustRead(ahead, effort) { // pins ahead are yet to come
			wg.Go(func() { p.memo.get(ahead, effort, func() []guess { return p.readGuesses(ahead, effort) }) })
		}
	}
	defer wg.Wait()
	return p.readGuesses(s, effort)
}

// readGuesses mixes in copies that differ all over only where there are landmarks.
// That is slow, and hopeless without a hash to aim at, and a rewrite has thousands.
func (p *Pool) readGuesses(s Span, effort Effort) []guess {
	set := p.copySet(s.First / ChunkSize)
	if p.pins != nil && effort >= readDisputed {
		return set.guesses(s, effort)
	}
	if effort == Exhaustive && set.foreign() != 0 {
		p.pruned.add(s)
	}
	return set.guesses(s, min(effort, mix))
}

// A memo remembers guesses. Two goroutines may compute the same ones.
type memo struct{ m sync.Map }

type memoKey struct {
	node   Span
	effort Effort
}

func (m *memo) get(s Span, effort Effort, compute func() []guess) []guess {
	key := memoKey{s, effort}
	if found, ok := m.m.Load(key); ok {
		return found.([]guess)
	}
	found := compute()
	m.m.Store(key, found)
	return found
}
