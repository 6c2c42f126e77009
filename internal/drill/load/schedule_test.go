package load

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestEveryRequestIsSentOnceAndLateOnlyForWantOfSenders(t *testing.T) {
	for _, senders := range []int{3, 1000} {
		synctest.Test(t, func(t *testing.T) {
			s := newSchedule(time.Now(), time.Second, 1000, 1)
			sent := make([]atomic.Int32, 1000)
			var started, late atomic.Int32
			s.drive(t.Context(), senders, func() sender {
				started.Add(1)
				return func(_ context.Context, n uint64, planned time.Time) {
					if !planned.Equal(s.start.Add(time.Duration(n)*time.Millisecond)) || time.Until(planned) > 0 {
						t.Errorf("request %d, planned for %v, was sent at %v", n, planned, time.Now())
					}
					if sent[n].Add(1); time.Since(planned) > 0 {
						late.Add(1)
					}
					time.Sleep(9500 * time.Microsecond)
				}
			})
			for n := range sent {
				if sent[n].Load() != 1 {
					t.Errorf("request %d was sent %d times", n, sent[n].Load())
				}
			}
			// Ten are under way at once.
			if short := senders < 10; int(started.Load()) != min(senders, 10) || short != (late.Load() > 0) || short != (s.seconds() > 3) {
				t.Errorf("of %d senders %d started, and %d requests were late, over %v s", senders, started.Load(), late.Load(), s.seconds())
			}
		})
	}
}
