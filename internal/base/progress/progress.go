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
	watchInterval = 500 * time.Millisecond
)

// A Log writes lines for a person to follow. A nil Log is silent.
type Log struct {
	mu    sync.Mutex
	w     io.Writer
	start time.Time
	ended <-chan struct{}
	watch func(Reading)
}

// New returns a log whose lines start with the time elapsed from now.
func New(w io.Writer) *Log { return &Log{w: w, start: time.Now()} }

// Until is New for work that may be called off. The log then falls silent, since every request fails through no fault of its node.
func Until(ended <-chan struct{}, w io.Writer) *Log {
	return &Log{w: w, start: time.Now(), ended: ended}
}

// Watched is New for a caller that shows the progress of steps in its own way. watch gets each step's
// reading twice a second, in place of the lines, and the zero Reading when the step ends.
func Watched(w io.Writer, watch func(Reading)) *Log {
	return &Log{w: w, start: time.Now(), watch: watch}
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
		pause := func() time.Duration { return min(max(firstInterval, time.Since(start)/10), lastInterval) }
		tell := func(r Reading) { l.Printf("%s: %s", step, r.Text) }
		if l != nil && l.watch != nil {
			pause, tell = func() time.Duration { return watchInterval }, l.watch
			defer l.watch(Reading{})
		}
		for {
			select {
			case <-stop:
				return
			case <-time.After(pause()):
				reading := work.read(m.done.Load(), time.Since(start))
				if reading.Step = step; work.Unit == "" {
					reading.Entries, reading.OfEntries = min(max(m.done.Load(), work.First), work.End), work.End
				}
				tell(reading)
			}
		}
	})
	return m
}

// A Reading is how far a step has come.
type Reading struct {
	Step string
	// Done and Total count bytes while the step downloads, and its own units otherwise.
	Done, Total uint64
	InBytes     bool
	// Entries of OfEntries have been dealt with. Both are 0 for a step that counts something else.
	Entries, OfEntries uint64
	// Left is 0 while nothing is done.
	Left time.Duration
	// Text says all that, and the rate.
	Text string
}

func (w Work) read(at uint64, elapsed time.Duration) Reading {
	at = min(max(at, w.First), w.End)
	entries := fmt.Sprintf("%d of %d %s", at, w.End, cmp.Or(w.Unit, "entries"))
	left := func(done, total uint64) time.Duration {
		return time.Duration(float64(elapsed) * float64(total-done) / float64(done)).Round(time.Second)
	}
	// An imported entry is five times the size of a change, so a download is timed by its bytes.
	if w.Bytes > 0 {
		if got := w.Downloaded(); got > 0 && got < w.Bytes-w.Bytes/100 {
			r := Reading{Done: got, Total: w.Bytes, InBytes: true, Left: left(got, w.Bytes)}
			r.Text = fmt.Sprintf("%s, %s of %s downloaded (%d%%) at %.0f Mbit/s, %s left",
				entries, humanize.Bytes(got), humanize.Bytes(w.Bytes), 100*got/w.Bytes, float64(got)*8e-6/elapsed.Seconds(), r.Left)
			return r
		}
	}
	r := Reading{Done: at - w.First, Total: w.End - w.First, Text: entries}
	if r.Done > 0 {
		r.Left = left(r.Done, r.Total)
		r.Text = fmt.Sprintf("%s (%d%%), %.0f a second, %s left", entries, 100*r.Done/r.Total, float64(r.Done)/elapsed.Seconds(), r.Left)
	}
	return r
}
