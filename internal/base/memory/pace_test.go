package memory

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
)

func TestThePauseAtTheStartEndsAtItsSizeOrItsTime(t *testing.T) {
	for size, want := range map[uint64]time.Duration{1: 0, math.MaxUint64: startingTime} {
		synctest.Test(t, func(t *testing.T) {
			began, took := time.Now(), time.Duration(-1)
			if endAt(size, began.Add(startingTime), func() { took = time.Since(began) }); took != want {
				t.Errorf("for a heap of %d bytes it ended after %v", size, took)
			}
		})
	}
}
