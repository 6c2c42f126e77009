package consensus

import (
	"math/rand/v2"
	"testing"

	"meridian.example/cadastre/internal/node/replica/lead"
)

func TestTwoLeapsFromOneOldTermDoNotLookLikeOne(t *testing.T) {
	random, alike := rand.New(rand.NewPCG(1, 2)), 0
	for range 1000 {
		// The two groups have held different numbers of elections.
		a, b := leap(5, random.Uint64()), leap(900, random.Uint64())
		if !lead.Leapt(5, a) || !lead.Leapt(900, b) || max(a, b) > 1<<37 {
			t.Fatalf("terms 5 and 900 leap to %d and %d", a, b)
		}
		if !lead.Leapt(min(a, b)+1000, max(a, b)) {
			alike++
		}
	}
	if alike > 0 {
		t.Errorf("%d of 1000 pairs of leaps look like one", alike)
	}
}
