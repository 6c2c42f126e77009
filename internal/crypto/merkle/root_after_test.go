package merkle

import (
	"slices"
	"testing"
)

func TestRootAfterAgreesWithRootOf(t *testing.T) {
	const first, size = 128, 256
	var entries [][]byte
	var leaves []Hash
	for i := range size {
		entries, leaves = append(entries, []byte{byte(i)}), append(leaves, Leaf([]byte{byte(i)}))
	}
	holes := Holes{{Level: 0, N: 130}, {Level: 3, N: 17}, {Level: 1, N: 127}}
	for i, hole := range holes {
		holes[i].Hash = RootOf(entries[hole.First():hole.End()], hole.First(), nil)
	}
	for _, holes := range []Holes{nil, holes} {
		tree, left := NewPyramid(0, 0, slices.Clone(leaves), holes), slices.Clone(entries)
		holes.Clear(left, 0)
		for _, end := range []uint64{first + 1, 131, 140, 144, 201, size - 1, size} {
			want := RootOf(left[first:end], first, holes)
			for from := uint64(first); from < end; from++ {
				if got, err := RootAfter(tree, first, from, left[from:end], holes); err != nil || got != want {
					t.Fatalf("[%d, %d) with %d holes: got %v, %v", from, end, len(holes), got, err)
				}
			}
		}
	}
}
