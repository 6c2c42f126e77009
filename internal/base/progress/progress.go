// Package progress tells an operator how a long step is going.
package progress

import (
	"cmp"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
)

// A running step reports often at first, and then at a tenth of its age. So an hour takes about 150 lines.
const (
	firstInterval = 2 * time.Second
	lastInterval  = 30 * time.Second
)

// A Log writes lines for a person to follow. A nil Log is silent.
type Log struct {
	mu    sync.Mutex
	w     io.Writer
	start time.Time
	ended <-chan struct{}
}

// New returns a log whose lines start with the time elapsed from now.
func New(w io.Writer) *Log { return &Log{w: w, start: time.Now()} }

// Until is New for work that may be called off. The log then falls silent, since every request fails through no fault of its node.
func Until(ended <-chan struct{}, w io.Writer) *Log {
	return &Log{w: w, start: time.Now(), ended: ended}
}

// Printf writes one line.
func (l *Log) Printf(format string, args ...any) {
	if l == nil {
		return
	}
	select {
	case <-l.ended:
		return
	default:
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

// Work is what a step has to do.
type Work struct {
	// Its meter goes from First to End.
	First, End uint64
	// Unit is what those count, unless that is entries.
	Unit string
	// Bytes is about how much it will download. Unless that is 0, Downloaded says how much has come.
	Bytes      uint64
	Downloaded func() uint64
}

// Meter is Follow for a step that starts from nothing, and downloads nothing.
func (l *Log) Meter(step string, total uint64) *Meter { return l.Follow(step, Work{End: total}) }

// Follow reports a step's share done, rate and time left until it is stopped.
func (l *Log) Follow(step string, work Work) *Meter {
	m := new(Meter)
	start := time.Now()
	stop := make(chan struct{})
	var wg sync.WaitGroup
	m.Stop = sync.OnceFunc(func() {
		close(stop)
		wg.Wait()
	})
	wg.Go(func() {
		for {
			select {
			case <-stop:
				return
			case <-time.After(min(max(firstInterval, time.Since(start)/10), lastInterval)):
				l.Printf("%s: %s", step, work.estimate(m.done.Load(), time.Since(start)))
			}
		}
	})
	return m
}

func (w Work) estimate(at uint64, elapsed time.Duration) string {
	at = min(max(at, w.First), w.End)
	entries := fmt.Sprintf("%d of %d %s", at, w.End, cmp.Or(w.Unit, "entries"))
	left := func(done, total uint64) time.Duration {
		return time.Duration(float64(elapsed) * float64(total-done) / float64(done)).Round(time.Second)
	}
	// An imported entry is five times the size of a change, so a download is timed by its bytes.
	if w.Bytes > 0 {
		if got := w.Downloaded(); got > 0 && got < w.Bytes-w.Bytes/100 {
			return fmt.Sprintf("%s, %s of %s downloaded (%d%%) at %.0f Mbit/s, %s left",
				entries, humanize.Bytes(got), humanize.Bytes(w.Bytes), 100*got/w.Bytes, float64(got)*8e-6/elapsed.Seconds(), left(got, w.Bytes))
		}
	}
	if at <= w.First {
		return entries
	}
	done, total := at-w.First, w.End-w.First
	return fmt.Sprintf("%s (%d%%), %.0f a second, %s left", entries, 100*done/total, float64(done)/elapsed.Seconds(), left(done, total))
}
