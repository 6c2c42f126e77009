package cosigners

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestASilentCosignerCostsOneGraceUntilItReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const never, slow = time.Hour, Grace / 2
		witnesses, ctx := trusttest.Founding(8, 5, 0).Config.Witnesses, RememberSilent(t.Context())
		for _, step := range []struct {
			name                      string
			pause, delay, grace, want time.Duration
			needed, replies           int
		}{
			{"the first poll", 0, never, Grace, Grace, 5, 7},
			{"the second", 0, never, Grace, 0, 5, 7},
			{"one with a longer grace", 0, never, 4 * Grace, 4 * Grace, 5, 7},
			{"a minute later", silentFor, never, Grace, Grace, 5, 7},
			{"one that needs it", 0, 10 * Grace, Grace, 10 * Grace, 8, 8},
			{"once it has replied", 0, slow, Grace, slow, 5, 8},
		} {
			time.Sleep(step.pause)
			began := time.Now()
			poll := Ask(ctx, witnesses.Members, func(ctx context.Context, w trust.Cosigner) (struct{}, error) {
				if w == witnesses.Members[0] {
					sleep.For(ctx, step.delay)
				}
				return struct{}{}, ctx.Err()
			})
			poll.Wait(func() bool { return len(poll.Replies) >= step.needed }, step.grace)
			if took := time.Since(began); took != step.want || len(poll.Replies) != step.replies {
				t.Errorf("%s: %d replies after %v, want %d after %v", step.name, len(poll.Replies), took, step.replies, step.want)
			}
		}
	})
}
