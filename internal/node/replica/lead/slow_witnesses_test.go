package lead_test

import (
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/replica/lead"
)

// It is an accepted limit, in docs/limits.md: one slow round cannot be told from the end of an outage.
func TestWitnessesThatTurnSlowGetWritesRefusedForTwoRoundsOnly(t *testing.T) {
	const round = 12 * time.Second // two steps, among witnesses that take 6 s
	watch := lead.NewWatch(0)
	for i, want := range []bool{true, true, false, false} {
		began := time.Duration(i) * round
		watch.Ask(began, false)
		if refuses := watch.Waiting(began+round-time.Second, lead.Wait{}).Refuse; refuses != want {
			t.Errorf("late in round %d, it refuses writes: %t", i+1, refuses)
		}
		watch.Saved(began+round, round)
	}
}
