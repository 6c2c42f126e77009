package fairqueue

import (
	"net/netip"
	"testing"
	"time"
)

func TestAFloodStaysRefusedThroughAnElection(t *testing.T) {
	flooder, other := netip.MustParsePrefix("192.0.2.1/32"), netip.MustParsePrefix("192.0.2.2/32")
	var q Queue[int]
	now := time.Unix(1<<30, 0)
	if q.StillRefuses(flooder, 100*leastBacklog, now) {
		t.Error("an election with no overload refuses a request")
	}
	q.Push(flooder, 0, leastBacklog, now)
	if now = now.Add(burstLasts); !q.Refuses(flooder, now) {
		t.Fatal("there is no overload")
	}
	q.PopIf(func(int) bool { return true }, now)
	for range 4 {
		if now = now.Add(overloadLasts / 2); !q.StillRefuses(flooder, leastBacklog, now) {
			t.Error("the flood is let in during the election")
		}
	}
	if q.StillRefuses(other, leastBacklog, now) {
		t.Error("a client that did not flood is refused")
	}
	if q.StillRefuses(flooder, leastBacklog-1, now) || q.StillRefuses(flooder, leastBacklog, now.Add(overloadLasts)) {
		t.Error("the refusals outlast the backlog, or the flood")
	}
}
