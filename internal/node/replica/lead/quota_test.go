package lead_test

import (
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/replica/lead"
)

// flood offers so many changes a second to a leader for a minute, and admits them up to the quota. A round takes
// fixed, and perChange for each change. It returns how many were saved a second, and the longest that one waited.
func flood(offered int, fixed, perChange time.Duration) (rate int, slowest time.Duration) {
	var quota lead.Quota
	var start, draftSince, roundSince, roundEnds time.Time
	var draft, round, saved int
	for now := start; now.Sub(start) < time.Minute; now = now.Add(time.Millisecond) {
		if draft == 0 {
			draftSince = now
		}
		if draft < min(quota.Changes(0), 20_000) {
			draft += offered / 1000
		}
		if now.Before(roundEnds) {
			continue
		}
		if saved += round; round > 0 {
			slowest = max(slowest, now.Sub(roundSince))
		}
		quota.Saved(uint64(saved), now)
		quota.Sealed(draft, uint64(saved+draft), now)
		round, draft, roundSince, roundEnds = draft, 0, draftSince, now
		if round > 0 {
			roundEnds = now.Add(fixed + time.Duration(round)*perChange)
		}
	}
	return saved / 60, slowest
}

func TestQuotaAdmitsWhatRoundsCarryAndNoMore(t *testing.T) {
	const ms, µs = time.Millisecond, time.Microsecond
	for name, c := range map[string]struct {
		offered          int
		fixed, perChange time.Duration
		leastRate        int
		mostWait         time.Duration
	}{
		"the peak among far cosigners": {2000, 700 * ms, 20 * µs, 1950, 1500 * ms},
		"a flood among near ones":      {60_000, 50 * ms, 25 * µs, 36_000, 1500 * ms},
		"a flood among far ones":       {60_000, 700 * ms, 25 * µs, 15_000, 2500 * ms},
		"a flood on starved replicas":  {10_000, 700 * ms, 700 * µs, 900, 4500 * ms},
		"a flood among slow cosigners": {10_000, 3000 * ms, 100 * µs, 550, 6500 * ms},
	} {
		if rate, slowest := flood(c.offered, c.fixed, c.perChange); rate < c.leastRate || slowest > c.mostWait {
			t.Errorf("%s: %d were saved a second, and the slowest took %v", name, rate, slowest)
		}
	}
}

func TestChangesDoNotAwaitADraftWhereRoundsLeaveNoTime(t *testing.T) {
	var quota lead.Quota
	var start time.Time
	for took, want := range map[time.Duration]bool{700 * time.Millisecond: true, 3 * time.Second: false} {
		quota.Sealed(1, 1, start)
		if quota.Saved(1, start.Add(took)); quota.Patience() > 0 != want {
			t.Errorf("after a round of %v they wait %v", took, quota.Patience())
		}
	}
}

func TestOnlySlowRoundsAmongSlowReplicasTakeLessThanASecondOfThePeak(t *testing.T) {
	var start time.Time
	for _, took := range []time.Duration{time.Second, 3 * time.Second} {
		for _, trip := range []time.Duration{time.Millisecond, 300 * time.Millisecond} {
			var quota lead.Quota
			quota.Sealed(50, 1, start)
			quota.Saved(1, start.Add(took))
			if starved := took > time.Second && trip > time.Millisecond; quota.Changes(trip) < 2000 != starved {
				t.Errorf("rounds of %v and trips of %v leave %d", took, trip, quota.Changes(trip))
			}
		}
	}
}
