package progress

import (
	"testing"
	"time"
)

func TestTimeLeftFollowsTheRateSoFar(t *testing.T) {
	if got, want := (Work{End: 1000}).estimate(250, 10*time.Second), "250 of 1000 entries (25%), 25 a second, 30s left"; got != want {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestEntriesThatWereDoneBeforeDoNotCountTowardsTheRate(t *testing.T) {
	if got, want := (Work{First: 900, End: 1000}).estimate(950, 10*time.Second), "950 of 1000 entries (50%), 5 a second, 10s left"; got != want {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestADownloadIsTimedByItsBytes(t *testing.T) {
	work := Work{End: 1000, Bytes: 5e9, Downloaded: func() uint64 { return 1e9 }}
	if got, want := work.estimate(40, 80*time.Second), "40 of 1000 entries, 1.0 GB of 5.0 GB downloaded (20%) at 100 Mbit/s, 5m20s left"; got != want {
		t.Fatalf("got %q, want %q", got, want)
	}
}
