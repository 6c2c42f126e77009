package feed

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/trusttest"
)

func TestARaceFetchesTwiceOnlyFromASourceThatDragsOrLies(t *testing.T) {
	const linkRate, need, step = 2e6, 400e6, 10 * time.Millisecond
	alone := need / linkRate * time.Second
	for name, c := range map[string]struct {
		// rate is the most that the first source sends after so long. One that lies never ends.
		rate      func(time.Duration) float64
		lies      bool
		mostTime  time.Duration
		mostBytes float64
	}{
		"fills the link":                    {func(time.Duration) float64 { return linkRate }, false, alone * 105 / 100, 1.05 * need},
		"is slow to begin":                  {func(d time.Duration) float64 { return linkRate * min(1, d.Truncate(2*time.Second).Seconds()) }, false, alone * 106 / 100, 1.05 * need},
		"has a rival that is slow to begin": {func(d time.Duration) float64 { return linkRate * (1 - d.Seconds()/1e4) }, false, alone * 106 / 100, 1.05 * need},
		"is silent":                         {func(time.Duration) float64 { return 0 }, false, alone * 105 / 100, 1.05 * need},
		"drags":                             {func(time.Duration) float64 { return linkRate / 10 }, false, alone * 125 / 100, 1.2 * need},
		"drags after a trial":               {func(d time.Duration) float64 { return linkRate / (1 + 9*min(1, d.Truncate(30*time.Second).Seconds())) }, false, alone * 135 / 100, 1.3 * need},
		"fills it with a lie":               {func(time.Duration) float64 { return linkRate }, true, 5 * alone, 5 * need},
	} {
		synctest.Test(t, func(t *testing.T) {
			var pulled, pulling atomic.Int64
			began := time.Now()
			f := &Feed{config: Config{Trouble: func(error) {}}, heads: newHeads(), cosigned: began.Add(time.Hour), renewed: began.Add(time.Hour)}
			f.config.Mirrors, f.reader.chain = []string{"/"}, trusttest.Found(t, trusttest.Founding(4, 3, 0))
			_, err := race(t.Context(), f, []string{"first", "b", "c"}, "it", 2*need, func(ctx context.Context, source string) (int, error) {
				if source == "b" && name == "has a rival that is slow to begin" && !sleep.For(ctx, 2*trialTicks*slowAfter) {
					return 0, ctx.Err()
				}
				pulling.Add(1)
				defer pulling.Add(-1)
				for have := 0.0; have < need || source == "first" && c.lies; {
					if !sleep.For(ctx, step) {
						return 0, errors.New("stopped")
					}
					all := float64(pulling.Load())
					rate := min(linkRate/all*(1-all/100), c.rate(time.Since(began)))
					if source != "first" {
						rate = (linkRate - rate) / max(1, all-1)
					}
					have += rate * step.Seconds()
					pulled.Add(int64(rate * step.Seconds()))
					ctx.Value(arrivedKey{}).(*atomic.Int64).Add(int64(rate * step.Seconds()))
				}
				return 0, nil
			})
			if took := time.Since(began); err != nil || took > c.mostTime || float64(pulled.Load()) > c.mostBytes {
				t.Errorf("if the first %s, it takes %s and %d MB: %v", name, took, pulled.Load()/1e6, err)
			}
		})
	}
}
