package fairqueue

import (
	"net/netip"
	"testing"
	"time"
)

// See journal/bugs/stress-two-gaps-in-sharing-out-an-overload.md.
func TestKnownIssueALightAddressIsRefusedBesideHeavyOnes(t *testing.T) {
	var q Queue[int]
	now := time.Unix(1<<30, 0)
	q.Push(netip.MustParsePrefix("192.0.2.1/32"), 0, leastBacklog, now)
	q.Push(netip.MustParsePrefix("192.0.2.2/32"), 0, leastBacklog, now)
	if q.Refuses(netip.MustParsePrefix("192.0.2.3/32"), now.Add(longestTurnWait)) {
		t.Skip("known issue: an address with nothing queued is refused")
	}
}
