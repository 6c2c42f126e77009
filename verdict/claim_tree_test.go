package verdict

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
)

func TestClaimsAgreeWithOneIndexForEachNumber(t *testing.T) {
	testenv.Slow(t)
	const numbers = 6000
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		var claims stretches
		trees := newClaimTrees(t.TempDir())
		plain := make([][numbers]uint64, len(number.Families))
		some := func(longest int) (number.Range, []uint64) {
			f, first := random.IntN(len(number.Families)), random.IntN(numbers)
			last := min(numbers-1, first+random.IntN(longest))
			r := number.Range{Family: number.Families[f], First: number.Number{Lo: uint64(first)}, Last: number.Number{Lo: uint64(last)}}
			return r, plain[f][first : last+1]
		}
		for index := uint64(1); index < 30_000; index++ {
			longest := 2 + 2*int(seed)
			if random.IntN(1000) == 0 {
				longest = 500
			}
			r, each := some(longest)
			claims.set(trees, r, index)
			for i := range each {
				each[i] = index
			}
			if index > 20 && random.IntN(20) > 0 {
				continue
			}
			r, each = some(1 << random.IntN(14))
			want := lowest(slices.DeleteFunc(slices.Clone(each), func(index uint64) bool { return index == 0 }))
			links, whole := claims.on(trees, r)
			if got := lowest(links); !slices.Equal(got, want) || whole == slices.Contains(each, 0) {
				t.Fatalf("seed %d, after %d claims: %v has %v and is whole: %t; want %v", seed, index, r, got, whole, want)
			}
		}
	}
}
