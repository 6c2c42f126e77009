package memory

import (
	"runtime/debug"
	"testing"
	"time"
)

func TestFrugalLeavesThePaceAsItFoundIt(t *testing.T) {
	t.Setenv("GOGC", "")
	defer debug.SetGCPercent(debug.SetGCPercent(77))
	for _, pauseEndsFirst := range []bool{true, false} {
		done := frugal(0)
		for pace() != frugalPercent {
			time.Sleep(time.Millisecond)
		}
		resume := Growing()
		frugal(0)()
		if pace() != -1 {
			t.Fatalf("a pause has given way to the pace %d", pace())
		}
		if pauseEndsFirst {
			resume()
		}
		done()
		resume()
		if pace() != 77 {
			t.Fatalf("the pace is %d, and was 77", pace())
		}
	}
}

func TestALargeStateGetsHalfAGibibyteOfHeadroom(t *testing.T) {
	for live, want := range map[uint64]int{0: 100, 64 << 20: 50, 128 << 20: 30, 1 << 30: 30, 2 << 30: 25, 5 << 30: 10, 8 << 30: 6, 40 << 30: 5} {
		if got := servingPace(live, 0, 0); got != want {
			t.Errorf("a heap of %d bytes may grow by %d%%, and not %d%%", live, got, want)
		}
	}
}

func TestManyStacksEarnHeadroomUpToTheSameLimit(t *testing.T) {
	for _, c := range []struct {
		live, stacks uint64
		want         int
	}{{128 << 20, 256 << 10, 30}, {128 << 20, 4 << 20, 150}, {64 << 20, 1 << 30, 400}, {1 << 30, 1 << 30, 50}, {5 << 30, 1 << 30, 10}} {
		if got := servingPace(c.live, c.stacks, 1000); got != c.want {
			t.Errorf("a heap of %d bytes with %d of stacks may grow by %d%%, and not %d%%", c.live, c.stacks, got, c.want)
		}
	}
}

func TestClientsConnectionsEarnNoHeadroom(t *testing.T) {
	const live, stacksOfAThousandCalls, cosigners = 256 << 20, 16 << 20, 43
	if percent := servingPace(live, stacksOfAThousandCalls, cosigners); percent != servingPercent {
		t.Errorf("while anyone holds a thousand connections, the heap may grow by %d%% between collections", percent)
	}
}

func TestFrugalLastsUntilTheLastCallEnds(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(77))
	first, second := hold(&pacing.frugal), hold(&pacing.frugal)
	if first(); pace() != frugalPercent {
		t.Errorf("the pace is %d while a call is in force", pace())
	}
	if second(); pace() != 77 {
		t.Errorf("the pace is %d, and was 77", pace())
	}
}
