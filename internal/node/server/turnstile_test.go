package server

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTurnstileKeepsTurningWithOrWithoutItsPipe(t *testing.T) {
	gate := newTurnstile(4)
	for range 2 {
		var crowd sync.WaitGroup
		for range 101 {
			crowd.Go(func() {
				for try := 0; !gate.pass(); try++ {
					if try == 10 {
						t.Error("no turn came")
						return
					}
				}
			})
		}
		crowd.Wait()
		_ = gate.pipe.Close()
	}
}

func TestTurnstileRefusesOnlyACrowdThatStandsOrAWriteWhoseTurnNeverComes(t *testing.T) {
	const turns = 4
	for name, c := range map[string]struct {
		writes   int
		turnsIn  time.Duration
		admitted int64
	}{
		"a burst": {100, floodWait / 2, turns},
		"a flood": {100, 2 * floodWait, 0},
		"a pause": {turns, 2 * floodWait, turns},
		"no turn": {1, 2 * longestAtTurnstile, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			gate, began := &turnstile{turns: make(chan struct{}, turns)}, time.Now()
			var admitted atomic.Int64
			var crowd sync.WaitGroup
			for range c.writes {
				crowd.Go(func() {
					arrived, err := gate.admit(nil)
					if !arrived.Equal(began) || time.Since(began) > longestAtTurnstile {
						t.Errorf("%s: a write counts from %v, and waited %v", name, arrived, time.Since(began))
					}
					if err == nil {
						admitted.Add(1)
					}
				})
			}
			time.Sleep(c.turnsIn)
			for range turns {
				gate.turns <- struct{}{}
			}
			if crowd.Wait(); admitted.Load() != c.admitted {
				t.Errorf("%s: %d were admitted", name, admitted.Load())
			}
		})
	}
}
