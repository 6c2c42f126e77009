package spill

import "hash/maphash"

// A Map is a hash table in an Array, for keys and values that hold no pointer. A key that
// was never set has the zero value. It is for one goroutine. A nil Map can be read.
type Map[K, V comparable] struct {
	// seed is secret, so that an intruder cannot choose keys that collide.
	seed  maphash.Seed
	slots *Array[slot[K, V]]
	// It has 1<<bits slots, of which used have a key.
	bits int
	used uint64
}

type slot[K, V comparable] struct {
	key   K
	used  bool
	value V
}

// NewMap returns an empty map that overflows into dir, as in New.
func NewMap[K, V comparable](dir string) *Map[K, V] {
	return &Map[K, V]{seed: maphash.MakeSeed(), slots: NewArray[slot[K, V]](dir), bits: 4}
}

// Get returns a key's value.
func (m *Map[K, V]) Get(key K) (value V) {
	if m == nil {
		return value
	}
	_, s := m.find(key)
	return s.value
}

// Set replaces a key's value.
func (m *Map[K, V]) Set(key K, value V) {
	place, s := m.find(key)
	if s.value == value {
		return
	}
	m.slots.Set(place, slot[K, V]{key, true, value})
	if !s.used {
		m.used++
	}
	if m.used > 3<<m.bits/4 {
		m.grow()
	}
}

// find returns a key's slot, or the empty one where it would go.
func (m *Map[K, V]) find(key K) (place uint64, s slot[K, V]) {
	// The hash's high bits keep the slots in its order, so growing reads and writes each page once.
	place = maphash.Comparable(m.seed, key) >> (64 - m.bits)
	for {
		s = m.slots.Get(place)
		if !s.used || s.key == key {
			return place, s
		}
		place = (place + 1) % (1 << m.bits)
	}
}

func (m *Map[K, V]) grow() {
	old, count := m.slots, uint64(1)<<m.bits
	m.slots, m.bits = NewArray[slot[K, V]](old.dir), m.bits+1
	for place := range count {
		if s := old.Get(place); s.used {
			to, _ := m.find(s.key)
			m.slots.Set(to, s)
		}
	}
	old.discard()
}
