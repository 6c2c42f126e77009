package recheck

import (
	"slices"
	"testing"
	"time"
)

func TestACheckIsReadyOnlyOnceItsTurnsAreShortOrStopShrinking(t *testing.T) {
	for name, seconds := range map[string][]int{
		"a small log":                     {2},
		"a long download, then its wake":  {2400, 45, 6},
		"a machine whose every turn lags": {2400, 60, 30, 31},
	} {
		if at := slices.IndexFunc(seconds, closeAfterSeconds(new(closingIn))); at != len(seconds)-1 {
			t.Errorf("%s: ready after turn %d of %v", name, at, seconds)
		}
	}
}

func closeAfterSeconds(c *closingIn) func(int) bool {
	return func(seconds int) bool { return c.isCloseAfter(time.Duration(seconds) * time.Second) }
}
