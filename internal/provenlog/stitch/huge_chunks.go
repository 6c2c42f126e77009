package stitch

import (
	"bytes"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// An intruder can make a chunk 4 GiB, and every copy of it different. So a source gives
// only the hashes of such entries, and all searching is done on those. The entries that
// are proven are then read again, a block at a time, whenever they are needed.

// A leafHasher is a Source that need not hold a chunk in order to hash it.
type leafHasher interface {
	// ReadOrHash is as a ReadFunc. If the entries are too large, it returns their leaf hashes
	// in their place, with zero for each that is missing.
	ReadOrHash(first uint64, n int) (entries [][]byte, leaves []Hash, unread bool)
}

func readOrHash(src Source, first uint64, n int) (entries [][]byte, leaves []Hash, unread bool) {
	if hasher, ok := src.(leafHasher); ok {
		return hasher.ReadOrHash(first, n)
	}
	entries, unread = src.NewReader()(first, n)
	return entries, nil, unread
}

// RunSize is how many entries of a huge chunk are read at once.
const RunSize = segment.BlockSize

// A loader gives the entries of copies, huge or not. It is quickest if asked in order.
type loader map[*chunkCopy]*run

// A run is the part of a huge copy that was read last.
type run struct {
	read    ReadFunc
	first   int
	entries [][]byte
}

// entry returns nil unless the copy's entry at a place is still the one that was hashed.
func (l loader) entry(c *chunkCopy, place int) []byte {
	if c.source == nil {
		return c.entries[place]
	}
	r := l[c]
	if r == nil {
		r = &run{read: c.source.NewReader(), first: -1}
		l[c] = r
	}
	if first := place - place%RunSize; r.first != first {
		r.first = first
		r.entries, _ = r.read(c.first+uint64(first), min(RunSize, c.len()-first)) // The source notes a failure.
	}
	at := place - r.first
	if at >= len(r.entries) || r.entries[at] == nil || merkle.Leaf(r.entries[at]) != c.leaf(place) {
		return nil
	}
	return bytes.Clone(r.entries[at])
}

// take gives c the entries of s that a copy has. Of a huge copy it takes only the hashes.
func (c *Chunk) take(from *chunkCopy, s Span) {
	for place := int(s.First - c.First); place < int(s.End-c.First); place++ {
		switch h := from.leaf(place); {
		case h == Hash{}:
		case from.source == nil:
			c.Entries[place] = from.entries[place]
		default:
			if c.Unheld == nil {
				c.Unheld = &segment.Unheld{First: c.First, Leaves: make([]Hash, c.Len())}
			}
			c.Unheld.Leaves[place] = h
		}
	}
}

// copiesFor returns an Unheld's Copies. It asks the source at first, unless that is -1, before the
// others, and then asks them all with more patience for as long as that may help.
func (p *Pool) copiesFor(first int) func(uint64, int) iter.Seq[[][]byte] {
	return func(at uint64, count int) iter.Seq[[][]byte] {
		return func(yield func([][]byte) bool) {
			for pool := p; pool != nil; pool = pool.patient() {
				for i := range pool.sources {
					src := pool.sources[(max(first, 0)+i)%len(pool.sources)]
					if src.Size() <= at {
						continue
					}
					entries, _ := src.NewReader()(at, int(min(uint64(count), src.Size()-at))) // The source notes a failure.
					if !yield(entries) {
						return
					}
				}
			}
		}
	}
}

// Alone waits, if c is huge, until no other caller is at work on such a chunk, since
// each holds several times the size of a block. Call done when that work ends.
func (t *Tree) Alone(c Chunk) (done func()) {
	if c.Unheld == nil {
		return func() {}
	}
	t.pool.huge.working.Lock()
	return t.pool.huge.working.Unlock
}

// hugeChunks keeps the hashes of the huge chunk that was proven last.
type hugeChunks struct {
	working sync.Mutex
	frugal  sync.Once
	last    atomic.Pointer[provenChunk]
}

type provenChunk struct {
	Chunk
	hash Hash
}

func (h *hugeChunks) get(s Span, want Hash) (Chunk, bool) {
	last := h.last.Load()
	if last == nil || last.Span != s || last.hash != want {
		return Chunk{}, false
	}
	return last.with(slices.Clone(last.Entries)), true
}

// keepHuge completes a chunk with this hash if it is huge, and keeps it.
func (p *Pool) keepHuge(c Chunk, want Hash) Chunk {
	if c.Unheld == nil {
		return c
	}
	for _, hole := range c.Holes {
		clear(c.Unheld.Leaves[max(hole.First(), c.First)-c.First : min(hole.End(), c.End)-c.First])
	}
	c.Unheld.Copies = p.copiesFor(c.Source)
	p.huge.frugal.Do(func() { memory.FrugalWhile(p.huge) })
	p.huge.last.Store(&provenChunk{c.with(slices.Clone(c.Entries)), want})
	return c
}

// keptHuge returns the chunk if it is the huge one that the pool keeps.
func (r *Reader) keptHuge(s Span, want Hash) (Chunk, bool) {
	if _, ok := r.tree.pool.huge.get(s, want); ok && r.BeforePatience != nil {
		r.BeforePatience()
	}
	return r.tree.pool.huge.get(s, want)
}

// wholeFrom is from for all of a chunk. For one that is true and huge, it returns a copy in place of entries.
func (r *Reader) wholeFrom(source int, s Span, want Hash) ([][]byte, *chunkCopy, Outcome) {
	src, givenUp := r.tree.pool.sources[source], r.tree.pool.GivenUp
	if _, ok := src.(leafHasher); !ok {
		entries, outcome := r.from(source, s, want)
		return entries, nil, outcome
	}
	entries, leaves, unread := readOrHash(src, s.First, int(s.Len()))
	if leaves != nil {
		for _, hole := range givenUp.Within(s.First, s.End) {
			clear(leaves[max(hole.First(), s.First)-s.First : min(hole.End(), s.End)-s.First])
		}
		if huge := hugeCopy(src, s.First/ChunkSize, leaves, givenUp); huge.hash(s) == want {
			return nil, huge, True
		}
	}
	entries, outcome := r.compare(entries, unread, s, want)
	return entries, nil, outcome
}
