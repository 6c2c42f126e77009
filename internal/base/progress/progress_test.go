package progress

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestTimeLeftFollowsTheRateSoFar(t *testing.T) {
	if got, want := (Work{End: 1000}).read(250, 10*time.Second).Text, "250 of 1000 entries (25%), 25 a second, 30s left"; got != want {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestEntriesThatWereDoneBeforeDoNotCountTowardsTheRate(t *testing.T) {
	if got, want := (Work{First: 900, End: 1000}).read(950, 10*time.Second).Text, "950 of 1000 entries (50%), 5 a second, 10s left"; got != want {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestADownloadIsTimedByItsBytes(t *testing.T) {
	work := Work{End: 1000, Bytes: 5e9, Downloaded: func() uint64 { return 1e9 }}
	if got, want := work.read(40, 80*time.Second).Text, "40 of 1000 entries, 1.0 GB of 5.0 GB downloaded (20%) at 100 Mbit/s, 5m20s left"; got != want {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestAWatcherGetsReadingsInPlaceOfLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lines strings.Builder
		var got []Reading
		log := Watched(&lines, func(r Reading) { r.Text = ""; got = append(got, r) })
		meter := log.Follow("replay", Work{End: 10, Bytes: 1100, Downloaded: func() uint64 { return 100 }})
		time.Sleep(watchInterval + time.Millisecond)
		meter.Stop()
		want := []Reading{{Step: "replay", Done: 100, Total: 1100, InBytes: true, OfEntries: 10, Left: 5 * time.Second}, {}}
		if !slices.Equal(got, want) || lines.Len() > 0 {
			t.Fatalf("got %+v and the lines %q, want %+v and none", got, lines.String(), want)
		}
	})
}
