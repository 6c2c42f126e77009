// Package table is a hash map that overlaps its cache misses.
package table

import "hash/maphash"

// A Table is a hash map whose lookups can be taken in steps: warm, guess, then
// find. Taking each step for many keys at once lets the processor wait for all
// their cache misses together, where a Go map waits for three in turn.
//
// Callers pass each key's Hash, since other cores have computed it already. The
// zero Table is empty.
type Table[K comparable, V any] struct {
	// slots is probed linearly, and is at most half full.
	slots []slot
	pages []*[pageSize]Cell[K, V]
	count int
	// vacant are the places, plus one, of cells that were removed.
	vacant []uint32
}

type slot struct {
	hash uint32
	// place is that of the cell, plus one.
	place uint32
}

// A Cell stays where it is until it is removed.
type Cell[K comparable, V any] struct {
	Key   K
	Value V
}

const pageSize = 1 << 10

// The seed is random, so that no history can be shaped to crowd one slot.
var hashSeed = maphash.MakeSeed()

// Hash is the hash to pass with a key.
func Hash[K comparable](key *K) uint32 { return uint32(maphash.Comparable(hashSeed, *key)) }

func (s *Table[K, V]) at(place int) *Cell[K, V] {
	return &s.pages[uint(place)/pageSize][uint(place)%pageSize]
}

// Warm reads the slot where a search begins. The caller keeps the result only
// so that the read is not optimized away.
func (s *Table[K, V]) Warm(hash uint32) uint32 {
	if len(s.slots) == 0 {
		return 0
	}
	return s.slots[int(hash)&(len(s.slots)-1)].place
}

// Guess returns the first cell whose key has this hash, or nil, and reads no cell.
func (s *Table[K, V]) Guess(hash uint32) *Cell[K, V] { return s.Find(hash, nil) }

// Find returns key's cell, or nil.
func (s *Table[K, V]) Find(hash uint32, key *K) *Cell[K, V] {
	for i := int(hash); len(s.slots) > 0; i++ {
		slot := s.slots[i&(len(s.slots)-1)]
		if slot.place == 0 {
			break
		}
		if slot.hash == hash {
			if c := s.at(int(slot.place - 1)); key == nil || c.Key == *key {
				return c
			}
		}
	}
	return nil
}

// Get returns key's cell, adding an empty one if there is none.
func (s *Table[K, V]) Get(hash uint32, key *K) *Cell[K, V] {
	if c := s.Find(hash, key); c != nil {
		return c
	}
	if n := len(s.vacant) - 1; n >= 0 {
		c := s.at(int(s.vacant[n] - 1))
		s.index(slot{hash, s.vacant[n]})
		c.Key, s.vacant = *key, s.vacant[:n]
		return c
	}
	if 2*s.count >= len(s.slots) {
		s.grow()
	}
	if s.count == len(s.pages)*pageSize {
		s.pages = append(s.pages, new([pageSize]Cell[K, V]))
	}
	c := s.at(s.count)
	c.Key = *key
	s.count++
	s.index(slot{hash, uint32(s.count)})
	return c
}

// Remove zeroes key's cell, if it has one, and keeps it for another key.
func (s *Table[K, V]) Remove(hash uint32, key *K) {
	c, mask := s.Find(hash, key), len(s.slots)-1
	if c == nil {
		return
	}
	gap := int(hash) & mask
	for s.at(int(s.slots[gap].place-1)) != c {
		gap = (gap + 1) & mask
	}
	*c, s.vacant = Cell[K, V]{}, append(s.vacant, s.slots[gap].place)
	// A search stops at a gap, so any later slot whose search passes it moves back.
	for i := (gap + 1) & mask; s.slots[i].place != 0; i = (i + 1) & mask {
		if (i-int(s.slots[i].hash))&mask >= (i-gap)&mask {
			s.slots[gap], gap = s.slots[i], i
		}
	}
	s.slots[gap] = slot{}
}

func (s *Table[K, V]) index(added slot) {
	i := int(added.hash)
	for s.slots[i&(len(s.slots)-1)].place != 0 {
		i++
	}
	s.slots[i&(len(s.slots)-1)] = added
}

// Pages returns the cells, removed ones included, a page at a time.
func (s *Table[K, V]) Pages() (pages [][]Cell[K, V]) {
	for first := 0; first < s.count; first += pageSize {
		pages = append(pages, s.pages[first/pageSize][:min(pageSize, s.count-first)])
	}
	return pages
}

func (s *Table[K, V]) grow() {
	old := s.slots
	s.slots = make([]slot, max(16, 2*len(old)))
	for _, slot := range old {
		if slot.place != 0 {
			s.index(slot)
		}
	}
}
