package lead_test

import (
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/replica/lead"
)

func TestWitnessesThatStaySlowGetNoWriteRefusedAfterTwoRounds(t *testing.T) {
	const round = 12 * time.Second // two steps, among witnesses that take 6 s
	watch := lead.NewWatch(0)
	for i := range 4 {
		began := time.Duration(i) * round
		watch.Ask(began, false)
		if watch.Waiting(began+round-time.Second, lead.Wait{}).Refuse && i >= 2 {
			t.Errorf("late in round %d, it refuses writes", i+1)
		}
		watch.Saved(began+round, round)
	}
}

// With no sign of life from the cosigners, a long wait may be an outage, in which P4 owes quick refusals.
func TestAnOutageGetsWritesRefusedEvenJustAfterOneSlowRound(t *testing.T) {
	const round = 12 * time.Second
	watch := lead.NewWatch(0)
	for i := range 2 {
		began := time.Duration(i) * round
		watch.Ask(began, false)
		if !watch.Waiting(began+round-time.Second, lead.Wait{}).Refuse {
			t.Errorf("late in wait %d, it still takes writes", i+1)
		}
		watch.Saved(began+round, round)
	}
}
