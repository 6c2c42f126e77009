package stitch

import (
	"bytes"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"meridian.example/cadastre/internal/memory"
	"meridian.example/cadastre/internal/merkle"
)

// An intruder can make a chunk 4 GiB, and every copy of it different. So a source gives
// only the hashes of such entries, and all searching is done on those. The entries that
// are proven are then read again, into one chunk that all of a pool's readers share.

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
const RunSize = 2048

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

// copyTo fills out with the copy's entries from a place on. If its source no longer
// has them all, it leaves out empty and reports false.
func (l loader) copyTo(out [][]byte, c *chunkCopy, from int) bool {
	for i := range out {
		if c.leaf(from+i) == (Hash{}) {
			continue
		}
		if out[i] = l.entry(c, from+i); out[i] == nil {
			clear(out[:i])
			return false
		}
	}
	return true
}

// hugeChunks keeps the huge chunk that was loaded last.
type hugeChunks struct {
	loading sync.Mutex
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

// load returns the chunk with this hash, from fill unless it is the one that is kept.
func (h *hugeChunks) load(s Span, want Hash, fill func() (Chunk, bool)) (Chunk, bool) {
	h.loading.Lock()
	defer h.loading.Unlock()
	if c, ok := h.get(s, want); ok {
		return c, true
	}
	h.frugal.Do(func() { memory.FrugalWhile(h) })
	h.last.Store(nil)
	runtime.GC() // so that this chunk takes the memory of the last, and not as much again
	c, ok := fill()
	if ok {
		h.last.Store(&provenChunk{c.with(slices.Clone(c.Entries)), want})
	}
	return c, ok
}

// keptHuge returns the chunk if it is the huge one that the pool keeps.
func (r *Reader) keptHuge(s Span, want Hash) (Chunk, bool) {
	if _, ok := r.tree.pool.huge.get(s, want); ok && r.BeforePatience != nil {
		r.BeforePatience()
	}
	return r.tree.pool.huge.get(s, want)
}

// wholeFrom is from for all of a chunk. For one that is true and huge, it returns a copy to load in place of entries.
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

// loaded completes c, which one source holds, with the entries of that source's huge copy.
func (r *Reader) loaded(c Chunk, huge *chunkCopy, want Hash) (Chunk, bool) {
	return r.tree.pool.huge.load(c.Span, want, func() (Chunk, bool) {
		c.Entries = make([][]byte, c.Len())
		return c, loader{}.copyTo(c.Entries, huge, 0)
	})
}
