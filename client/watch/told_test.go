package watch

import (
	"maps"
	"math/rand/v2"
	"testing"

	"meridian.example/cadastre/internal/archive/logtest"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/number"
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
	o := overflow{t.TempDir()}
	p, err := Position{Epoch: 2, Next: 7, Holder: "holder"}.withLists(o, []number.Range{servertest.Range("10.1.5.0/24")}, nil, verdicts)
	logtest.Must(t, err)
	p, err = ParsePosition(p.String())
	logtest.Must(t, err)
	if p.Holder != "holder" || p.Stolen != "10.1.5.0/24" {
		t.Errorf("the position came back with holder %.40q and numbers %.40q", p.Holder, p.Stolen)
	}
	kept, err := p.lists(o)
	logtest.Must(t, err)
	return kept.told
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

func TestAPositionKeepsTheOldestOfVeryManyVerdicts(t *testing.T) {
	verdicts := scattered(50_000)
	if kept := throughAPosition(t, verdicts); !maps.Equal(kept, verdicts) {
		t.Errorf("%d verdicts came back for %d, or changed", len(kept), len(verdicts))
	}
}
