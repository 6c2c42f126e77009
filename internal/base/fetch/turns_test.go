package fetch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
)

func TestSilentCopyCostsOneDelayOnceAndASlowOneStillCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns Turns
		for _, want := range []time.Duration{11 * time.Second, 10 * time.Second} {
			began := time.Now()
			for range InTurn(t.Context(), &turns, time.Second, []time.Duration{time.Hour, 10 * time.Second, time.Hour}, func(ctx context.Context, d time.Duration) bool {
				return sleep.For(ctx, d)
			}) {
				break
			}
			if took := time.Since(began); took != want {
				t.Errorf("it took %v, not %v", took, want)
			}
		}
	})
}
