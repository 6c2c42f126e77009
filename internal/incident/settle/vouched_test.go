package settle

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/checkpoint"
)

func TestACutWaitsForSlowWitnessesJustIfTheyCouldLengthenIt(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		var agreed []checkpoint.Tree
		for size := uint64(3); size > 0; size-- {
			agreed = append(agreed, slices.Repeat([]checkpoint.Tree{{Size: size}}, dice.IntN(4))...)
		}
		enough, outstanding := 1+dice.IntN(5), dice.IntN(5)
		vouched := func(all []checkpoint.Tree) checkpoint.Tree {
			return slices.Concat(all, make([]checkpoint.Tree, enough))[enough-1]
		}
		atBest := append(slices.Repeat([]checkpoint.Tree{{Size: 4}}, outstanding), agreed...)
		if waits := mayVouchForMore(agreed, enough, outstanding); waits != (vouched(atBest) != vouched(agreed)) {
			t.Fatalf("%d must agree, %d are outstanding after %v, and whether it waits is %t", enough, outstanding, agreed, waits)
		}
	}
}
