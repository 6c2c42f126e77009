// Package progress tells an operator how a long step is going.
package progress

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// interval is how often a running step reports.
const interval = 2 * time.Second

// A Log writes lines for a person to follow. A nil Log is silent.
type Log struct {
	mu    sync.Mutex
	w     io.Writer
	start time.Time
}

// New returns a log whose lines start with the time elapsed from now.
func New(w io.Writer) *Log { return &Log{w: w, start: time.Now()} }

// Printf writes one line.
func (l *Log) Printf(format string, args ...any) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	fmt.Fprintf(l.w, "%7.2fs  %s\n", time.Since(l.start).Seconds(), fmt.Sprintf(format, args...))
}

// A Meter counts the entries that a step has dealt with.
type Meter struct {
	done atomic.Uint64
	// Stop ends the reports.
	Stop func()
}

// Add counts n more entries. It may be called concurrently.
func (m *Meter) Add(n uint64) { m.done.Add(n) }

// Set says how many entries are done.
func (m *Meter) Set(done uint64) { m.done.Store(done) }

// Meter reports a step's share done, rate and time left until it is stopped.
func (l *Log) Meter(step string, total uint64) *Meter {
	m := new(Meter)
	start := time.Now()
	stop := make(chan struct{})
	var wg sync.WaitGroup
	m.Stop = sync.OnceFunc(func() {
		close(stop)
		wg.Wait()
	})
	wg.Go(func() {
		tick := time.NewTicker(interval)
		defer tick.Stop()
		for {
			select {
			case <-stop:
				return
			case <-tick.C:
				l.Printf("%s: %s", step, estimate(m.done.Load(), total, time.Since(start)))
			}
		}
	})
	return m
}

func estimate(done, total uint64, elapsed time.Duration) string {
	if done == 0 {
		return fmt.Sprintf("0 of %d entries", total)
	}
	done = min(done, total)
	rate := float64(done) / elapsed.Seconds()
	left := time.Duration(float64(total-done) / rate * float64(time.Second))
	return fmt.Sprintf("%d of %d entries (%d%%), %.0f a second, %s left", done, total, 100*done/max(total, 1), rate, left.Round(time.Second))
}
