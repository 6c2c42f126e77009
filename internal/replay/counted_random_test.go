package replay_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/testenv"
)

// If an extension counted less than one run, a prepared machine could finish where a cold one gives up.
func TestAnExtendedCountIsAtLeastThatOfOneRun(t *testing.T) {
	testenv.Slow(t)
	var extended atomic.Int32
	t.Cleanup(func() {
		if extended.Load() == 0 {
			t.Error("no count was extended")
		}
	})
	for seed := range max(1, *histories/2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(seed)
			h.run(1500)
			var kept savedWaypoints
			for step := range 8 {
				if step == 4 {
					h.episode(0, 500)
				}
				h.run(h.log.size + pick[uint64](h.dice, 1, 30, 600))
				job := h.job()
				job.CountFrom = 1000
				want := must(job.WithoutRuling(t.Context(), anyCost))
				if job.From = want.OnlySignatures(); step > 0 {
					job.Counted = kept[len(kept)-1]
				}
				var readOld atomic.Bool
				job.NewReader = func() replay.Reader {
					read := h.log.newReader()
					return func(ctx context.Context, first, count uint64) ([][]byte, error) {
						readOld.CompareAndSwap(false, first == 0)
						return read(ctx, first, count)
					}
				}
				got := must(job.WithoutRuling(t.Context(), anyCost))
				if replay.JudgingCostOf(want).Exceeds(replay.JudgingCostOf(got)) || !sameOutcome(got, want) {
					t.Fatalf("step %d counts %+v of %+v, and has the same outcome: %t", step, replay.JudgingCostOf(got), replay.JudgingCostOf(want), sameOutcome(got, want))
				}
				if !readOld.Load() {
					extended.Add(1)
				}
				// Going on from one run's count leaves no slack from earlier steps.
				kept.keep(pick(h.dice, got, want, want))
			}
		})
	}
}
