package holds

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

// leadAfterPause returns a leader that has lost a confirmed pause, and whose calls each take what lag says.
func (w *world) leadAfterPause(lag func(trust.Cosigner) time.Duration) *replica {
	r := w.lead(nil)
	if err := r.apply(Pause("an alarm", time.Now())); err != nil {
		w.t.Fatal(err)
	}
	r.Close()
	r.copy.Store(nil)
	config, ask := r.Config, r.Ask
	config.Ask = func(ctx context.Context, to trust.Cosigner, chain *trust.Chain, req gate.HoldsRequest) (*gate.HoldList, error) {
		if !sleep.For(ctx, lag(to)) {
			return nil, ctx.Err()
		}
		return ask(ctx, to, chain, req)
	}
	r.Keeper = Start(config)
	w.t.Cleanup(r.Close)
	return r
}

func (r *replica) handOnWithin(patience time.Duration, next trust.Group) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return r.HandOn(ctx, next)
}

func TestUpkeepThatIsRunAgainOutwaitsSlowWitnesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, true)
		r := w.leadAfterPause(func(trust.Cosigner) time.Duration { return 7 * time.Second })
		for run := 1; r.handOnWithin(6*time.Second, w.chain.Current().Config.Witnesses) != nil; run++ {
			if run == 3 {
				t.Fatal("three runs of 6 s were not enough for two calls of 7 s")
			}
		}
	})
}

func TestWitnessesAreHeardWhereTheUpkeepMovesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const moved = "https://moved.example"
		w := newWorld(t, true)
		next := w.chain.Current().Config.Clone().Witnesses
		for i := range next.Members {
			next.Members[i].URL = moved
		}
		r := w.leadAfterPause(func(to trust.Cosigner) time.Duration {
			switch {
			case to.URL != moved && slices.Contains(w.names(0, 1, 2), to.Name), to.URL == moved && slices.Contains(w.names(1, 2, 3), to.Name):
				return time.Millisecond
			case to.URL == moved && to.Name == w.names(4)[0]:
				return time.Minute
			}
			return time.Hour
		})
		if err := r.handOnWithin(time.Second, next); !errors.Is(err, ErrUnheard) {
			t.Fatalf("six answers by four witnesses gave %v", err)
		}
		if time.Sleep(time.Minute); !r.hears() || r.reason() != "an alarm" {
			t.Fatalf("five witnesses answer at one URL or the other, and the pause is %q", r.reason())
		}
	})
}
