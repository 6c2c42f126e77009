package consensus

import (
	"math/rand/v2"
	"slices"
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

func TestAPeerListInAnotherOrderIsNamed(t *testing.T) {
	for name, other := range map[string]int{"its own place differs": 2, "only the others' places differ": 1} {
		t.Run(name, func(t *testing.T) {
			g := newTestGroup(t, 3)
			g.stop(2)
			group := g.members
			g.members = slices.Clone(group)
			g.members[0], g.members[other] = group[other], group[0]
			g.start(2)
			g.eventually("a log names the list", func() bool { return g.logged.has("--peer flags in the same order") })
		})
	}
}
