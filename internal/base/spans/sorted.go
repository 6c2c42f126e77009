package spans

import (
	"sort"

	"meridian.example/cadastre/number"
)

// Ranged is a number.Range, or a type that embeds one.
type Ranged interface {
	Overlaps(number.Range) bool
	Compare(number.Range) int
}

// Overlapping returns the part of a sorted, disjoint list that overlaps r.
func Overlapping[T Ranged](list []T, r number.Range) []T {
	from := sort.Search(len(list), func(i int) bool { return list[i].Overlaps(r) || list[i].Compare(r) > 0 })
	to := from
	for to < len(list) && list[to].Overlaps(r) {
		to++
	}
	return list[from:to]
}
