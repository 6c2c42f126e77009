package cosigners

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// The clock in these tests is synctest's, so the times are exact.
func TestPollWaitsForItsQuorumAndOnlyBrieflyForTheRest(t *testing.T) {
	const ms, hangs, fails = time.Millisecond, time.Hour, -1
	for name, c := range map[string]struct {
		delays  []time.Duration // two replies are enough
		grace   time.Duration
		took    time.Duration
		replies int
	}{
		"all reply":                      {[]time.Duration{ms, 2 * ms, 3 * ms}, Grace, 3 * ms, 3},
		"one hangs":                      {[]time.Duration{ms, 2 * ms, hangs}, Grace, 2*ms + Grace, 2},
		"no grace":                       {[]time.Duration{ms, 2 * ms, 3 * ms}, 0, 2 * ms, 2},
		"slow links get a longer grace":  {[]time.Duration{ms, 4 * time.Second, 7 * time.Second}, Grace, 7 * time.Second, 3},
		"a failure is no reply":          {[]time.Duration{fails, ms, time.Minute}, Grace, time.Minute, 2},
		"too few, and nobody is pending": {[]time.Duration{fails, fails, ms}, Grace, ms, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				whom, delay := trusttest.Group("witness", 3, 2).Members, map[string]time.Duration{}
				for i, w := range whom {
					delay[w.Name] = c.delays[i]
				}
				start := time.Now()
				poll := Ask(t.Context(), whom, func(ctx context.Context, w trust.Cosigner) (bool, error) {
					if delay[w.Name] == fails || !sleep.For(ctx, delay[w.Name]) {
						return false, errors.New("no reply")
					}
					return true, nil
				})
				poll.Wait(func() bool { return len(poll.Replies) >= 2 }, c.grace)
				if took := time.Since(start); took != c.took || len(poll.Replies) != c.replies {
					t.Errorf("%d replies after %v, want %d after %v", len(poll.Replies), took, c.replies, c.took)
				}
			})
		})
	}
}

func TestQuorumCountsNoMirrorAndNoWitnessTwice(t *testing.T) {
	epoch := trusttest.Found(t, trusttest.Founding(4, 3, 3)).Current()
	earlier := map[string]bool{"witness-0": true, "witness-1": true, "mirror-0": true}
	if Quorum(epoch, earlier, map[string]bool{"witness-1": true, "mirror-1": true, "stranger": true}) {
		t.Error("two witnesses passed for three")
	}
	if !Quorum(epoch, earlier, map[string]bool{"witness-2": true}) {
		t.Error("replies of two runs did not add up")
	}
}
