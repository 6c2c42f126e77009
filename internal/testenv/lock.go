package testenv

import (
	"sync"
	"sync/atomic"
	"time"
)

// MostlyUnder reports whether work, which it repeats, holds mu for most of the time that it takes.
// It looks at most once in each run, so a busy machine makes it slower and no less right.
func MostlyUnder(mu *sync.Mutex, work func()) bool {
	const looks = 100
	var runs atomic.Int64
	var stop atomic.Bool
	var wg sync.WaitGroup
	wg.Go(func() {
		for ; !stop.Load(); runs.Add(1) {
			work()
		}
	})
	held := 0
	for range looks {
		for before := runs.Load(); runs.Load() == before; {
			time.Sleep(100 * time.Microsecond)
		}
		if mu.TryLock() {
			mu.Unlock()
		} else {
			held++
		}
	}
	stop.Store(true)
	wg.Wait()
	return held > looks/2
}
