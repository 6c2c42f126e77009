// Package spans maps disjoint ranges of numbers to values.
package spans

import (
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"meridian.example/cadastre/number"
)

// Span is a range and its value. When one is split, replaced or removed, its Range becomes
// zero, and its place may then be given to another. So check the Range of one that was kept.
type Span[V any] struct {
	Value V
	Range number.Range
	ID    ID
}

// Map holds spans that do not overlap. The zero Map is empty and ready.
type Map[V any] struct {
	places[V]
	// Spans are keyed by their last number. Inline keys, one tree for each
	// family, keep a search to a few cache lines.
	narrow [2]btree.Map[uint32, ID]
	wide   *btree.BTreeG[wideItem]
	// remembered has a power of two of buckets, or none (exact.go).
	remembered []bucket
}

type wideItem struct {
	last number.Number
	id   ID
}

func (m *Map[V]) narrowTree(f number.Family) *btree.Map[uint32, ID] {
	if f == number.ASN {
		return &m.narrow[0]
	}
	return &m.narrow[1]
}

// Overlapping yields the spans that overlap r, in order. The caller may change
// their values but not the map.
func (m *Map[V]) Overlapping(r number.Range) iter.Seq[*Span[V]] {
	return func(yield func(*Span[V]) bool) {
		visit := func(s *Span[V]) bool {
			return !r.Last.Less(s.Range.First) && yield(s) && s.Range.Last.Less(r.Last)
		}
		if r.Family != number.IPv6 {
			m.narrowTree(r.Family).Ascend(uint32(r.First.Lo), func(_ uint32, id ID) bool { return visit(m.At(id)) })
		} else if m.wide != nil {
			m.wide.Ascend(wideItem{last: r.First}, func(item wideItem) bool { return visit(m.At(item.id)) })
		}
	}
}

// Insert adds a span that overlaps none, or replaces the one with the same range.
func (m *Map[V]) Insert(r number.Range, value V) {
	id := m.add(r, value)
	if r.Family != number.IPv6 {
		replaced, _ := m.narrowTree(r.Family).Set(uint32(r.Last.Lo), id)
		m.retire(replaced)
		return
	}
	if m.wide == nil {
		less := func(a, b wideItem) bool { return a.last.Less(b.last) }
		m.wide = btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})
	}
	replaced, _ := m.wide.Set(wideItem{r.Last, id})
	m.retire(replaced.id)
}

// Remove removes the span whose range is r.
func (m *Map[V]) Remove(r number.Range) {
	if r.Family != number.IPv6 {
		removed, _ := m.narrowTree(r.Family).Delete(uint32(r.Last.Lo))
		m.retire(removed)
	} else if m.wide != nil {
		removed, _ := m.wide.Delete(wideItem{last: r.Last})
		m.retire(removed.id)
	}
}

// Carve splits the spans that cross r's edges and fills r's gaps with zero
// values. It appends the spans that then make up r to dst, in order.
func (m *Map[V]) Carve(r number.Range, dst []*Span[V]) []*Span[V] {
	start := len(dst)
	dst = m.Find(r, dst)
	if len(dst) == start+1 && dst[start].Range == r {
		return dst
	}
	var zero V
	rest, more := r, true
	for _, s := range dst[start:] {
		was := *s
		if gap, ok := rest.Below(was.Range); ok {
			m.Insert(gap, zero)
		}
		rest, more = rest.Above(was.Range)
		if !r.Contains(was.Range) {
			inside, _ := was.Range.Intersect(r)
			m.Insert(inside, was.Value)
			m.keepOutside(was, r)
		}
	}
	if more {
		m.Insert(rest, zero)
	}
	return m.Find(r, dst[:start])
}

// keepOutside inserts the parts of a span that r leaves.
func (m *Map[V]) keepOutside(s Span[V], r number.Range) {
	if below, ok := s.Range.Below(r); ok {
		m.Insert(below, s.Value)
	}
	if above, ok := s.Range.Above(r); ok {
		m.Insert(above, s.Value)
	}
}

// Set gives every number of r the same value. Unlike Carve it remembers no range, so a map
// that is only set has no hash table.
func (m *Map[V]) Set(r number.Range, value V) {
	for _, s := range slices.Collect(m.Overlapping(r)) {
		was := *s
		m.Remove(was.Range)
		m.keepOutside(was, r)
	}
	m.Insert(r, value)
}

// Exceeds reports whether more than most spans overlap r. It visits no more than that.
func (m *Map[V]) Exceeds(r number.Range, most int) bool {
	for range m.Overlapping(r) {
		most--
		if most < 0 {
			return true
		}
	}
	return false
}
