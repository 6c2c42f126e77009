package batch_test

import (
	"math/big"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/crypto/batch"
)

// A batch this long is mixed, so signatures share bins and their weights are related.
// The errors would cancel if two lanes of a vector, or two vectors, had one weight.
func TestErrorsThatCancelAreAllFoundInALongBatch(t *testing.T) {
	clean, _ := shapes[0].generate(6, 6000)
	v := batch.New()
	for _, c := range []struct{ errors, apart int }{{2, 1}, {2, 4}, {8, 1}, {2, 8}, {10, 8}, {80, 1}} {
		all := slices.Clone(clean)
		var want []int
		for k := range c.errors {
			i := 64 + k*c.apart
			all[i] = shifted(all[i], big.NewInt(int64(1-k%2*2)))
			want = append(want, i)
		}
		if got := verify(v, all); !slices.Equal(got, want) {
			t.Errorf("%d errors, %d apart: bad are %v", c.errors, c.apart, got)
		}
	}
}
