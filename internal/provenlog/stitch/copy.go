package stitch

import (
	"slices"
	"sync"

	"meridian.example/cadastre/internal/crypto/merkle"
)

// A chunkCopy is one source's version of one chunk, with the hash of every
// complete subtree computed from its entries.
type chunkCopy struct {
	first   uint64
	entries [][]byte
	// source is set for a huge copy, which has no entries. A loader reads them from there.
	source Source
	levels [][]Hash
	held   []int32 // held[i] counts the readable entries before position i
}

func readCopy(src Source, chunk uint64, givenUp merkle.Holes) *chunkCopy {
	size, first := src.Size(), chunk*ChunkSize
	if size <= first {
		return newCopy(chunk, nil, givenUp)
	}
	entries, leaves, unread := readOrHash(src, first, int(min(size-first, ChunkSize)))
	if leaves != nil {
		return hugeCopy(src, chunk, leaves, givenUp)
	}
	c := newCopy(chunk, entries, givenUp)
	// A read that was cut short is made again patiently before any entry is taken, so a cache needs only its hashes.
	if unread && gaveUp(src) && bytesOf(entries) > mostKept {
		c.entries, c.source = nil, src
	}
	return c
}

func bytesOf(entries [][]byte) (size int) {
	for _, e := range entries {
		size += len(e)
	}
	return size
}

func newCopy(chunk uint64, entries [][]byte, givenUp merkle.Holes) *chunkCopy {
	leaves := make([]Hash, len(entries))
	for i, e := range entries {
		if e != nil {
			leaves[i] = merkle.Leaf(e)
		}
	}
	c := hashedCopy(chunk, leaves, givenUp)
	c.entries = entries
	return c
}

func hugeCopy(src Source, chunk uint64, leaves []Hash, givenUp merkle.Holes) *chunkCopy {
	c := hashedCopy(chunk, leaves, givenUp)
	c.source = src
	return c
}

// hashedCopy builds on the hashes of a chunk's entries. Where they lack what was given up, its hash stands in.
func hashedCopy(chunk uint64, level []Hash, givenUp merkle.Holes) *chunkCopy {
	c := &chunkCopy{first: chunk * ChunkSize, held: make([]int32, len(level)+1)}
	givenUp = givenUp.Within(c.first, c.first+ChunkSize)
	for i, leaf := range level {
		c.held[i+1] = c.held[i]
		if leaf != (Hash{}) {
			c.held[i+1]++
		}
	}
	for len(level) > 0 {
		for _, h := range givenUp {
			at := h.N - c.first>>h.Level
			if h.Level == len(c.levels) && at < uint64(len(level)) && level[at] == (Hash{}) {
				level[at] = h.Hash
			}
		}
		c.levels = append(c.levels, level)
		above := make([]Hash, len(level)/2)
		for i := range above {
			above[i] = parent(level[2*i], level[2*i+1])
		}
		level = above
	}
	return c
}

// len is the number of entries that the copy covers.
func (c *chunkCopy) len() int { return len(c.held) - 1 }

// leaf returns the hash of the entry at a place, zero if it is not readable.
func (c *chunkCopy) leaf(place int) Hash {
	if place >= c.len() || c.held[place+1] == c.held[place] {
		return Hash{}
	}
	return c.levels[0][place]
}

// hash returns the hash of a tree node in this chunk, zero if entries are missing.
func (c *chunkCopy) hash(s Span) Hash {
	if s.End > c.first+uint64(c.len()) {
		return Hash{}
	}
	level, _, ok := s.complete()
	if ok {
		return c.levels[level][(s.First-c.first)>>level]
	}
	left, right := s.children()
	return parent(c.hash(left), c.hash(right))
}

// holdsAny reports whether any entry of s is readable.
func (c *chunkCopy) holdsAny(s Span) bool {
	n := uint64(c.len())
	return c.held[min(s.End-c.first, n)] > c.held[min(s.First-c.first, n)]
}

// A cache keeps the few values that were used last, and computes each only once
// however many goroutines ask.
type cache[K comparable, V any] struct {
	mu    sync.Mutex
	limit int
	slots []slot[K, V] // the most recently used is last
}

type slot[K comparable, V any] struct {
	key   K
	value func() V
}

func (c *cache[K, V]) get(key K, compute func() V) V {
	c.mu.Lock()
	var s slot[K, V]
	if i := slices.IndexFunc(c.slots, func(s slot[K, V]) bool { return s.key == key }); i >= 0 {
		s = c.slots[i]
		c.slots = slices.Delete(c.slots, i, i+1)
	} else {
		s = slot[K, V]{key, sync.OnceValue(compute)}
		if len(c.slots) >= c.limit {
			c.slots = slices.Delete(c.slots, 0, 1)
		}
	}
	c.slots = append(c.slots, s)
	c.mu.Unlock()
	return s.value()
}

func (c *cache[K, V]) forget(unwanted func(K) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.slots = slices.DeleteFunc(c.slots, func(s slot[K, V]) bool { return unwanted(s.key) })
}
