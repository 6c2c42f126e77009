package publishing

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestAMirrorThatWasJustSilentIsAwaitedOnlyIfTheQuorumNeedsIt(t *testing.T) {
	const frozen, ms = time.Hour, time.Millisecond
	urls := map[string]string{"mirror-0": "https://a", "mirror-1": "https://b", "mirror-2": "https://c"}
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 3)).WithAddresses(trust.Addresses{Cosigners: urls})
	for name, c := range map[string]struct {
		b, c    time.Duration // the first answers at once
		unheard []string
		took    time.Duration
		replies int
	}{
		"it freezes only now":     {ms, frozen, nil, ms + grace, 2},
		"it was silent":           {ms, frozen, []string{"mirror-2"}, ms, 2},
		"another was silent":      {ms, grace / 2, []string{"mirror-1"}, grace / 2, 3},
		"the quorum now needs it": {frozen, time.Minute, []string{"mirror-1", "mirror-2"}, time.Minute, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			delays, start := map[string]time.Duration{"https://b": c.b, "https://c": c.c}, time.Now()
			replies, err := ask(t.Context(), Mirrors{Chain: chain, Unheard: c.unheard}, func(ctx context.Context, r basestore.Remote) (bool, error) {
				return sleep.For(ctx, delays[r.URL]), ctx.Err()
			})
			if took := time.Since(start); err != nil || took != c.took || len(replies) != c.replies {
				t.Errorf("%s: %d replies after %v, want %d after %v (%v)", name, len(replies), took, c.replies, c.took, err)
			}
		})
	}
}
