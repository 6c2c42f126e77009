package spans

import (
	"math/bits"

	"meridian.example/cadastre/number"
)

// Nearly every transfer is of one whole holding, and a search of a large tree waits for a
// dozen cache misses in turn. So a Map remembers spans by their ranges, in a hash table
// that may forget: a range that is not there is only searched for.

// fewestRemembered is the size below which a map remembers nothing.
const fewestRemembered = 16

// A bucket fills half a cache line. Its newest span is first.
type bucket [4]struct {
	// check is the upper half of the hash.
	check uint32
	id    ID
}

func hashOf(r *number.Range) uint64 {
	high, low := bits.Mul64(r.First.Hi^r.First.Lo^0x9e3779b97f4a7c15, r.Last.Hi^r.Last.Lo^0xd1b54a32d192ed03+uint64(r.Family))
	high, low = bits.Mul64(high^low, 0x9e3779b97f4a7c15)
	return high ^ low
}

// guess returns a remembered span whose range had this hash, or nil. It reads no span.
func (m *Map[V]) guess(hash uint64) *Span[V] {
	if len(m.remembered) == 0 {
		return nil
	}
	for _, place := range &m.remembered[hash&uint64(len(m.remembered)-1)] {
		if place.check == uint32(hash>>32) {
			return m.At(place.id)
		}
	}
	return nil
}

// Find appends the spans that overlap r to dst, in order. It is quick if r is one span's
// range, and was asked for before. Unlike Overlapping, it counts as a write.
func (m *Map[V]) Find(r number.Range, dst []*Span[V]) []*Span[V] {
	hash := hashOf(&r)
	if s := m.guess(hash); s != nil && s.Range == r {
		return append(dst, s)
	}
	start := len(dst)
	for s := range m.Overlapping(r) {
		dst = append(dst, s)
	}
	if len(dst) > start && dst[start].Range == r {
		m.remember(hash, dst[start])
	}
	return dst
}

func (m *Map[V]) remember(hash uint64, s *Span[V]) {
	if m.count < fewestRemembered {
		return
	}
	if 2*len(m.remembered) < m.count {
		m.remembered = make([]bucket, 1<<bits.Len(uint(m.count/2)))
	}
	b := &m.remembered[hash&uint64(len(m.remembered)-1)]
	replaced := 0
	for replaced < len(b)-1 && b[replaced].check != uint32(hash>>32) {
		replaced++
	}
	copy(b[1:], b[:replaced])
	b[0].check, b[0].id = uint32(hash>>32), s.ID
}

// Warm reads what Find will need for some ranges, in steps, so that the cache misses of each
// step overlap. The caller keeps the result only so that the reads are not optimized away.
func (m *Map[V]) Warm(ranges []number.Range) (sum uint64) {
	if len(m.remembered) == 0 {
		return 0
	}
	hashes := make([]uint64, 0, 64)
	for i := range ranges {
		hash := hashOf(&ranges[i])
		hashes = append(hashes, hash)
		sum += uint64(m.remembered[hash&uint64(len(m.remembered)-1)][0].check)
	}
	found := make([]*Span[V], 0, 64)
	for _, hash := range hashes {
		if s := m.guess(hash); s != nil {
			found = append(found, s)
		}
	}
	for _, s := range found {
		sum += uint64(s.Range.Family) + s.Range.Last.Lo
	}
	return sum
}
