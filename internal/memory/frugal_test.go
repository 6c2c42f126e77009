package memory

import (
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"
)

func pace() int {
	percent := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(percent)
	return int(percent[0].Value.Uint64())
}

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

func TestALargeStateGetsAGibibyteOfHeadroom(t *testing.T) {
	for live, want := range map[uint64]int{0: 30, 2 << 30: 30, 5 << 30: 20, 8 << 30: 12, 40 << 30: 10} {
		if got := servingPace(live); got != want {
			t.Errorf("a heap of %d bytes may grow by %d%%, and not %d%%", live, got, want)
		}
	}
}
