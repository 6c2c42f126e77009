package curve

import (
	"slices"
	"testing"
)

// The bound on a sum holds only while nobody can know its weights, so no weight
// may come back: not in a later grid, a later sum, or another RandomSum.
func TestNoSumReusesAWeight(t *testing.T) {
	smallest := mixings[len(mixings)-1]
	points := slices.Repeat([]Affine{Base}, 2*lanes*smallest.cells())
	weights, seen := make([]Weight, len(points)), map[Weight]bool{}
	for range 2 {
		sum := NewRandomSum(new(Workspace))
		for _, m := range []mixing{{}, {}, smallest, smallest} {
			sum.begin(m)
			sum.Add(points, weights)
			for _, w := range weights {
				w.Negative = false
				if seen[w] {
					t.Fatalf("with the mixing %v, the weight %v was given twice", m, w)
				}
				seen[w] = true
			}
		}
	}
}
