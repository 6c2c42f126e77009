package saved

import "testing"

func TestRulingsThatBeginCloseTogetherPushOutOnlyEachOthersWaypoints(t *testing.T) {
	for _, c := range []struct {
		sizes        []uint64
		newest, want uint64
	}{
		{[]uint64{750, 900, 960, 961, 962}, 961, 962},
		{[]uint64{50, 750, 900, 960, 961}, 50, 961},
		{[]uint64{10, 20, 750, 900, 960}, 960, 10},
		{[]uint64{10, 750, 900, 960, 2000}, 960, 2000},
	} {
		if got := leastMissed(c.sizes, c.newest, 1000); got != c.want {
			t.Errorf("of %v it drops %d, and not %d", c.sizes, got, c.want)
		}
	}
}
