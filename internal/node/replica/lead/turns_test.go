package lead_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/replica/lead"
)

// turns has leaders take turns at a first round that takes each of them about
// so long, from nothing. It returns when one finishes, or limit.
func turns(random *rand.Rand, round, roundTrip, limit time.Duration) time.Duration {
	const step = 200 * time.Millisecond
	var clock time.Duration
	for clock < limit {
		clock += 3 * roundTrip // the election
		watch := lead.NewWatch(clock)
		watch.Ask(0, false)
		needs := round + time.Duration(random.Int64N(int64(round/4)))
		for now, resigned := step, false; !resigned; now, clock = now+step, clock+step {
			if now >= needs {
				return clock
			}
			steps := watch.Waiting(now, lead.Wait{RoundTrip: roundTrip})
			if steps.Reclaim {
				watch.Reclaimed(now)
			}
			resigned = steps.Resign
		}
	}
	return limit
}

func TestSlowFirstRoundEndsThoughLeadersTakeTurns(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		round, roundTrip := time.Second+time.Duration(random.Int64N(int64(90*time.Second))), time.Duration(random.Int64N(int64(time.Second)))
		if limit := 4*round + 12*roundTrip; turns(random, round, roundTrip, limit) == limit {
			t.Fatalf("seed %d: with round trips of %v, a first round of %v has not ended in %v", seed, roundTrip, round, limit)
		}
	}
}

func TestNoTwoDisksHandTheLeadBackAndForth(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	write := func() time.Duration { return time.Millisecond << random.IntN(13) }
	for range 100_000 {
		a, b := lead.Disk{Previous: write(), Last: write(), Open: write()}, lead.Disk{Previous: write(), Last: write(), Open: write()}
		if a.YieldsTo(b) && b.YieldsTo(a) {
			t.Fatalf("%+v and %+v", a, b)
		}
	}
}
