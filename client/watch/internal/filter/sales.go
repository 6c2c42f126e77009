package filter

import (
	"slices"
	"sort"

	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/number"
)

// A Sale is some numbers, and the entry that last signed them away.
type Sale struct {
	number.Range
	Index uint64
}

// Sales are sorted and disjoint. Each keeps its entry, so that a recovery which gives some entries up takes back no other sale.
type Sales []Sale

// Add replaces whatever the list has for the sale's numbers.
func (s *Sales) Add(sale Sale) {
	s.Remove(sale.Range)
	*s = slices.Insert(*s, s.place(sale.Range), sale)
}

// Remove takes r out of the list.
func (s *Sales) Remove(r number.Range) {
	first, overlapping := s.place(r), spans.Overlapping(*s, r)
	var rest []Sale
	for _, sale := range overlapping {
		for _, kept := range sale.Without([]number.Range{r}) {
			rest = append(rest, Sale{kept, sale.Index})
		}
	}
	*s = slices.Replace(*s, first, first+len(overlapping), rest...)
}

// place returns that of the first sale which overlaps r, or lies after it.
func (s Sales) place(r number.Range) int {
	return sort.Search(len(s), func(i int) bool { return s[i].Overlaps(r) || s[i].Compare(r) > 0 })
}

// Lacks returns the parts of r that are not in the list.
func (s Sales) Lacks(r number.Range) []number.Range {
	var sold []number.Range
	for _, sale := range spans.Overlapping(s, r) {
		sold = append(sold, sale.Range)
	}
	return r.Without(sold)
}
