package load

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
)

// A schedule plans evenly spaced requests, and hands them to senders in order.
type schedule struct {
	start    time.Time
	duration time.Duration
	gap      float64 // nanoseconds between requests
	requests int64

	next     atomic.Int64
	lastSent atomic.Uint64 // nanoseconds after start
}

func newSchedule(start time.Time, duration time.Duration, rate, perRequest int) *schedule {
	s := &schedule{start: start, duration: duration, gap: 1e9 * float64(perRequest) / float64(rate)}
	if rate > 0 {
		s.requests = max(1, int64(duration.Seconds()*float64(rate))/int64(perRequest))
	}
	return s
}

// within returns how many requests are planned in any span of d.
func (s *schedule) within(d time.Duration) int { return int(float64(d)/s.gap) + 1 }

// A sender makes request n, and accounts for it from its planned time.
type sender func(ctx context.Context, n uint64, planned time.Time)

func (s *schedule) planned(n int64) time.Time {
	return s.start.Add(time.Duration(float64(n) * s.gap))
}

// claim takes the next request, if its time has come.
func (s *schedule) claim() (n int64, ok bool) {
	for now := time.Since(s.start); ; {
		n = s.next.Load()
		if n >= s.requests || float64(n)*s.gap > float64(now) {
			return 0, false
		}
		if s.next.CompareAndSwap(n, n+1) {
			if now > s.duration {
				raise(&s.lastSent, uint64(now))
			}
			return n, true
		}
	}
}

// drive returns when every request has ended. If all senders are busy, requests
// go out late, and the wait counts against them.
//
// Senders start when they are needed, and the last to rest is the first to be
// woken. Thousands that took turns would fill the caches and slow every collection.
func (s *schedule) drive(ctx context.Context, senders int, newSender func() sender) {
	var wg sync.WaitGroup
	var all []chan int64
	var resting restingSenders
	work := func(wake chan int64) {
		send := newSender()
		for n := range wake {
			for ok := true; ok && ctx.Err() == nil; n, ok = s.claim() {
				send(ctx, uint64(n), s.planned(n))
			}
			resting.push(wake)
		}
	}
	for next := s.next.Load(); next < s.requests && sleepUntil(ctx, s.planned(next)); next = s.next.Load() {
		wake := resting.pop()
		if wake == nil && len(all) == senders {
			time.Sleep(time.Millisecond) // they claim what is due as they finish
			continue
		}
		if wake == nil {
			wake = make(chan int64, 1)
			all = append(all, wake)
			wg.Go(func() { work(wake) })
		}
		if n, ok := s.claim(); ok {
			wake <- n
		} else {
			resting.push(wake)
		}
	}
	for _, wake := range all {
		close(wake)
	}
	wg.Wait()
}

type restingSenders struct {
	mu    sync.Mutex
	stack []chan int64
}

func (r *restingSenders) push(wake chan int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stack = append(r.stack, wake)
}

func (r *restingSenders) pop() (wake chan int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if last := len(r.stack) - 1; last >= 0 {
		wake, r.stack = r.stack[last], r.stack[:last]
	}
	return wake
}

// seconds is how long the sending took: the duration, or more if it fell behind.
func (s *schedule) seconds() float64 {
	return max(s.duration, time.Duration(s.lastSent.Load())).Seconds()
}

func sleepUntil(ctx context.Context, t time.Time) bool {
	if wait := time.Until(t); wait > 0 {
		return sleep.For(ctx, wait)
	}
	return ctx.Err() == nil
}
