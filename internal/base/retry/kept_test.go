package retry

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
)

func TestShortTriesGetASlowAnswerAndAreNotHeldByALostCall(t *testing.T) {
	for name, c := range map[string]struct {
		first, later time.Duration
		tries        int
	}{
		"always slow": {9 * time.Second, 9 * time.Second, 5},
		"lost once":   {time.Hour, time.Second, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			var kept Kept[int, int]
			defer kept.Drop(nil)
			tries, takes := 0, c.first
			for ok := false; !ok && tries < 10; takes = c.later {
				tries++
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				took := takes
				_, ok = kept.Ask(ctx, 0, func(ctx context.Context) (int, bool) { return 0, sleep.For(ctx, took) })
				cancel()
			}
			if tries != c.tries {
				t.Errorf("%s: %d tries, want %d", name, tries, c.tries)
			}
		})
	}
}
