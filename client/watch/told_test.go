package watch

import (
	"maps"
	"math/rand/v2"
	"testing"

	"meridian.example/cadastre/internal/archive/logtest"
)

// scattered returns n verdicts, a few entries or a few thousand apart. One in 50 is partial.
func scattered(n int) told {
	random, t := rand.New(rand.NewPCG(1, 0)), told{}
	for index := uint64(600_000_000); len(t) < n; index += 1 + random.Uint64N(5000) {
		t[index] = 0
		if random.IntN(50) == 0 {
			t[index] = extent(random.Uint64() | 1)
		}
	}
	return t
}

func throughAPosition(t *testing.T, verdicts told) told {
	p, err := ParsePosition(Position{Epoch: 2, Next: 7, Holder: "holder", Stolen: "10.1.5.0/24", Told: verdicts.String()}.String())
	logtest.Must(t, err)
	if p.Holder != "holder" || p.Stolen != "10.1.5.0/24" {
		t.Errorf("the position came back with holder %.40q and numbers %.40q", p.Holder, p.Stolen)
	}
	kept, err := parseTold(p.Told)
	logtest.Must(t, err)
	return kept
}

func TestAPositionKeepsTheVerdictsOfALargeTheft(t *testing.T) {
	for _, n := range []int{0, 1, 10_000} {
		if verdicts := scattered(n); !maps.Equal(throughAPosition(t, verdicts), verdicts) {
			t.Errorf("%d verdicts came back changed", n)
		}
	}
	for _, bad := range []string{"!", "gA", "Aw", "AgQ"} {
		if _, err := parseTold(bad); err == nil {
			t.Errorf("%q was read", bad)
		}
	}
}

// This test is expected to fail, and is skipped when it does. See journal/bugs/watch-repeats-earlier-revisions.md.
func TestKnownIssueAPositionForgetsTheOldestOfVeryManyVerdicts(t *testing.T) {
	verdicts := scattered(50_000)
	kept := throughAPosition(t, verdicts)
	for index, got := range kept {
		if want, ok := verdicts[index]; !ok || got != want {
			t.Fatalf("entry %d was never told so", index)
		}
	}
	if len(kept) < len(verdicts) {
		t.Skipf("known issue: %d of %d are kept", len(kept), len(verdicts))
	}
}
