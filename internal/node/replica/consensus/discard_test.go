package consensus

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeDoesNotTakeErasedDataBackIntoTheRoomThatItFreed(t *testing.T) {
	for discarded, want := range map[uint64]time.Duration{0: 0, 100: 0, 1 << 60: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			n, began := &Node{cfg: Config{Dir: t.TempDir(), CompactEvery: 30 * time.Second}}, time.Now()
			n.discarded.Store(discarded)
			if !n.stayOutAfterDiscard(t.Context()) || time.Since(began) != want {
				t.Errorf("after it deleted %d bytes it stayed out for %v, want %v", discarded, time.Since(began), want)
			}
		})
	}
}
