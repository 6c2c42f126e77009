package timesheet

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/drill/machine"
)

// scripted is a machine of four cores. In the nth second it keeps cores[n] busy, and its link for link[n] of the time.
func scripted(name string, cores, link []float64, blockedIn int) Machine {
	began := time.Now()
	sum := func(rates []float64) (total time.Duration) {
		for n, rate := range rates {
			total += time.Duration(rate * float64(min(max(time.Since(began)-time.Duration(n)*time.Second, 0), time.Second)))
		}
		return total
	}
	return Machine{name, 4, func() Reading {
		blocked := int((time.Since(began)-1)/time.Second) == blockedIn
		return Reading{Use: machine.Use{CPU: sum(cores), Blocked: blocked}, Down: sum(link), Pulled: uint64(sum(link) / time.Microsecond)}
	}}
}

func TestEachMomentGoesToTheBusiestPartOrToWhoeverIsAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(
			scripted("quick", []float64{4, 0, 0, 0, 1}, []float64{0.5}, -1),
			scripted("slow", []float64{1, 0, 0, 0}, []float64{1, 0.5}, 2),
		)
		go s.Watch(t.Context())
		s.Step("read", "quick", "slow")
		time.Sleep(time.Second)
		s.Finished("quick")
		time.Sleep(3 * time.Second)
		s.Step("serve", "replica")
		time.Sleep(2 * time.Second)
		var table strings.Builder
		Print(&table, s.End())
		want := []string{
			"read, 4.0 s quick 1.0 1.0 0.0 0.0 4.0 (25%) 0.5, 0.0 (12%) 0, 0.0 slow 3.0",
			"slow 4.0 0.0 1.5 1.0 1.0 (6%) 1.5, 0.0 (38%) 0, 1.0 replies 1.5",
			"serve, 2.0 s quick - 1.0 0.0 0.0 1.0 (12%) 0.0, 0.0 (0%) 0, 0.0 replica 1.0",
			"slow - 0.0 0.0 0.0 0.0 (0%) 0.0, 0.0 (0%) 0, 0.0 replica 2.0",
		}
		lines := strings.Split(strings.TrimSpace(table.String()), "\n")[1:]
		if len(lines) != len(want) {
			t.Fatal(table.String())
		}
		for i, line := range lines {
			if got := strings.Join(strings.Fields(line), " "); got != want[i] {
				t.Errorf("got  %s\nwant %s", got, want[i])
			}
		}
	})
}
