package filter

import (
	"slices"
	"sort"

	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/number"
)

// Numbers is a set of numbers, as the fewest sorted ranges.
type Numbers []number.Range

// Meets reports whether the set has any number of r.
func (n Numbers) Meets(r number.Range) bool { return len(spans.Overlapping(n, r)) > 0 }

// Add puts r in the set.
func (n *Numbers) Add(r number.Range) {
	first, end := n.around(r)
	*n = slices.Replace(*n, first, end, number.Union(append(slices.Clone((*n)[first:end]), r)...)...)
}

// Remove takes r out of the set.
func (n *Numbers) Remove(r number.Range) {
	first, end := n.around(r)
	var rest []number.Range
	for _, kept := range (*n)[first:end] {
		if kept.Overlaps(r) {
			rest = append(rest, kept.Without([]number.Range{r})...)
		} else {
			rest = append(rest, kept)
		}
	}
	*n = slices.Replace(*n, first, end, rest...)
}

// around returns the places of the ranges that overlap r, and of a neighbour on each side.
func (n Numbers) around(r number.Range) (first, end int) {
	first = sort.Search(len(n), func(i int) bool { return n[i].Overlaps(r) || n[i].Compare(r) > 0 })
	return max(first-1, 0), min(first+len(spans.Overlapping(n, r))+1, len(n))
}

// Lacks returns the parts of r that are not in the set.
func (n Numbers) Lacks(r number.Range) []number.Range { return r.Without(spans.Overlapping(n, r)) }
