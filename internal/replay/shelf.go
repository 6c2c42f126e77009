package replay

import "hash/maphash"

// A shelf is a hash map whose lookups can be taken in steps: warm, guess, then
// find. Taking each step for many keys at once lets the processor wait for all
// their cache misses together, where a Go map waits for three in turn.
//
// Callers pass each key's hashOf, since workers have computed it already. The
// zero shelf is empty.
type shelf[K comparable, V any] struct {
	// slots is probed linearly, and is at most half full.
	slots []slot
	pages []*[pageSize]cell[K, V]
	count int
	// vacant are the places, plus one, of cells that were removed.
	vacant []uint32
}

type slot struct {
	hash uint32
	// place is that of the cell, plus one.
	place uint32
}

// A cell stays where it is until it is removed or the shelf is swept.
type cell[K comparable, V any] struct {
	key   K
	value V
}

const pageSize = 1 << 10

// The seed is random, so that no history can be shaped to crowd one lane or slot.
var hashSeed = maphash.MakeSeed()

// hashOf's low half is for a shelf, and its high half chooses a lane.
func hashOf[K comparable](key *K) uint64 { return maphash.Comparable(hashSeed, *key) }

func (s *shelf[K, V]) at(place int) *cell[K, V] {
	return &s.pages[uint(place)/pageSize][uint(place)%pageSize]
}

// warm reads the slot where a search begins. The caller keeps the result only
// so that the read is not optimized away.
func (s *shelf[K, V]) warm(hash uint32) uint32 {
	if len(s.slots) == 0 {
		return 0
	}
	return s.slots[int(hash)&(len(s.slots)-1)].place
}

// guess returns the first cell whose key has this hash, or nil, and reads no cell.
func (s *shelf[K, V]) guess(hash uint32) *cell[K, V] { return s.find(hash, nil) }

// find returns key's cell, or nil.
func (s *shelf[K, V]) find(hash uint32, key *K) *cell[K, V] {
	for i := int(hash); len(s.slots) > 0; i++ {
		slot := s.slots[i&(len(s.slots)-1)]
		if slot.place == 0 {
			break
		}
		if slot.hash == hash {
			if c := s.at(int(slot.place - 1)); key == nil || c.key == *key {
				return c
			}
		}
	}
	return nil
}

// get returns key's cell, adding an empty one if there is none.
func (s *shelf[K, V]) get(hash uint32, key *K) *cell[K, V] {
	if c := s.find(hash, key); c != nil {
		return c
	}
	if n := len(s.vacant) - 1; n >= 0 {
		c := s.at(int(s.vacant[n] - 1))
		s.index(slot{hash, s.vacant[n]})
		c.key, s.vacant = *key, s.vacant[:n]
		return c
	}
	if 2*s.count >= len(s.slots) {
		s.reindex(max(16, 2*len(s.slots)), func(place uint32) uint32 { return place })
	}
	if s.count == len(s.pages)*pageSize {
		s.pages = append(s.pages, new([pageSize]cell[K, V]))
	}
	c := s.at(s.count)
	c.key = *key
	s.count++
	s.index(slot{hash, uint32(s.count)})
	return c
}

// remove zeroes key's cell, if it has one, and keeps it for another key.
func (s *shelf[K, V]) remove(hash uint32, key *K) {
	c, mask := s.find(hash, key), len(s.slots)-1
	if c == nil {
		return
	}
	gap := int(hash) & mask
	for s.at(int(s.slots[gap].place-1)) != c {
		gap = (gap + 1) & mask
	}
	*c, s.vacant = cell[K, V]{}, append(s.vacant, s.slots[gap].place)
	// A search stops at a gap, so any later slot whose search passes it moves back.
	for i := (gap + 1) & mask; s.slots[i].place != 0; i = (i + 1) & mask {
		if (i-int(s.slots[i].hash))&mask >= (i-gap)&mask {
			s.slots[gap], gap = s.slots[i], i
		}
	}
	s.slots[gap] = slot{}
}

func (s *shelf[K, V]) index(added slot) {
	i := int(added.hash)
	for s.slots[i&(len(s.slots)-1)].place != 0 {
		i++
	}
	s.slots[i&(len(s.slots)-1)] = added
}

// all returns the cells, removed ones included, a page at a time.
func (s *shelf[K, V]) all() (pages [][]cell[K, V]) {
	for first := 0; first < s.count; first += pageSize {
		pages = append(pages, s.pages[first/pageSize][:min(pageSize, s.count-first)])
	}
	return pages
}

// sweep removes the cells whose value is dead, and moves the others. The zero value must be dead.
func (s *shelf[K, V]) sweep(dead func(*V) bool) {
	moved := make([]uint32, s.count+1)
	s.count, s.vacant = 0, nil
	for place := range len(moved) - 1 {
		c := s.at(place)
		if !dead(&c.value) {
			*s.at(s.count) = *c
			s.count++
			moved[place+1] = uint32(s.count)
		}
		if place >= s.count {
			*c = cell[K, V]{}
		}
	}
	s.reindex(len(s.slots), func(place uint32) uint32 { return moved[place] })
}

// reindex makes size new slots. moved gives a cell's new place, and 0 for 0.
func (s *shelf[K, V]) reindex(size int, moved func(place uint32) uint32) {
	old := s.slots
	s.slots = make([]slot, size)
	for _, slot := range old {
		if slot.place = moved(slot.place); slot.place != 0 {
			s.index(slot)
		}
	}
}
