package fetch

import (
	"cmp"
	"context"
	"io"
	"iter"
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

// A reader cannot tell a full link from a slow source, except by trying another source. So [OneWay] leaves the
// link to one copy, and now and then asks a second beside it. If that only takes its share from the first,
// the link is full, and the second is stopped. The first is never stopped, so no transfer starts over for being slow.

const (
	// trialLooks is how long a second copy gets to show its rate, before a third is asked.
	trialLooks = 4
	// trialMemory is how long a link is taken to be as narrow as a trial showed it.
	trialMemory = 15 * time.Second
	// usualEntry is several times the bytes of most entries.
	usualEntry = 1 << 10
)

// A Transfer describes something that may take long to cross a link.
type Transfer struct {
	// Look is how long a copy may fall short of a fair rate, before the next is asked too.
	Look time.Duration
	// Worth is how many bytes it should take at most. A copy that has sent more may be sending junk, and is not left the link.
	Worth int64
	// Turns, if set, chooses the copy to begin with. Otherwise that is the first.
	Turns *Turns
	// Trials, if set, spares it those that an earlier transfer on the link has made.
	Trials *Trials
	// Due, if set, is closed once the first copy should have something to send. No other is asked before, unless that one fails.
	Due <-chan struct{}
}

// WorthOf returns the Worth of so many entries of a log, with their hashes and a checkpoint.
func WorthOf(entries uint64) int64 { return 512<<10 + usualEntry*int64(entries) }

// Trials remembers the last trial that found a link full. The zero value is ready.
type Trials struct{ last atomic.Pointer[trial] }

type trial struct {
	at     time.Time
	rate   float64 // of all the copies together, in bytes a second
	number int
}

func (t *Trials) latest() trial { return *cmp.Or(t.last.Load(), new(trial)) }

// OneWay is [InTurn] for a transfer, and ends once every copy has failed. Until then those that have are asked again, since
// they may only have been behind, and one that trickles must not be the last hope. So a copy can answer more than once.
// The requests must go through [Watching], or show their replies to [Watcher].
func OneWay[C, T any](ctx context.Context, t Transfer, copies []C, ask func(context.Context, C) T) iter.Seq[T] {
	type answer struct {
		*call
		value T
	}
	return func(yield func(T) bool) {
		ctx, cancel := context.WithCancel(together(ctx))
		defer cancel()
		f, answers := newField(t, len(copies)), make(chan answer)
		start := func(place int) {
			own, stop := context.WithCancel(ctx)
			c := f.begin(place, stop)
			go func() {
				defer stop()
				a := answer{c, ask(Watch(own, &c.arrived), copies[c.copy])}
				select {
				case answers <- a:
				case <-ctx.Done():
				}
			}()
		}
		if len(copies) > 0 {
			start(0)
		}
		for due, looks := t.Due, time.NewTicker(t.Look); slices.Contains(f.failed, false); {
			select {
			case <-due:
				due = nil
				looks.Reset(t.Look)
				f.looked = time.Now()
			case <-looks.C:
				if due == nil && f.look() {
					start(max(0, f.untried()))
				}
			case a := <-answers:
				if !f.end(a.call) {
					continue
				}
				if !yield(a.value) {
					f.Turns.first.Store(int32(a.copy))
					return
				}
				if place := f.untried(); place >= 0 {
					start(place)
					looks.Reset(t.Look)
				}
			case <-ctx.Done():
				return
			}
		}
	}
}

// A call is one copy's try at a transfer.
type call struct {
	copy    int
	stop    context.CancelFunc
	arrived byteCount
	// counted had arrived by the last look, at a rate since the one before.
	counted int64
	rate    float64
	// sending is when the look began in which its first byte came.
	sending time.Time
	// pace is its rate, or while it sends at all, its average if that is better. A later call with many connections can crowd it out.
	pace float64
	// shared counts the looks in a row at which it was only taking its share from an earlier call.
	shared int
}

// A field is the calls of one transfer.
type field struct {
	Transfer
	// open are in the order in which they began, and idle has the other copies in that in which they will.
	open   []*call
	idle   []int
	failed []bool
	begun  int
	// looks counts since a call last began or was stopped, and looked is when the rates were taken.
	looks  int
	looked time.Time
}

func newField(t Transfer, copies int) *field {
	t.Turns, t.Trials = cmp.Or(t.Turns, new(Turns)), cmp.Or(t.Trials, new(Trials))
	f := &field{Transfer: t, failed: make([]bool, copies), looked: time.Now()}
	first := int(t.Turns.first.Load())
	for i := range copies {
		f.idle = append(f.idle, (first+i)%copies)
	}
	if copies > 1 { // Each trial is with another copy, or two that trickle alike would pass for a full link.
		next := 1 + t.Trials.latest().number%(copies-1)
		f.idle = slices.Concat(f.idle[:1], f.idle[next:], f.idle[1:next])
	}
	return f
}

// untried returns the place in idle of the first copy that has not failed, or -1.
func (f *field) untried() int {
	return slices.IndexFunc(f.idle, func(i int) bool { return !f.failed[i] })
}

func (f *field) begin(place int, stop context.CancelFunc) *call {
	c := &call{copy: f.idle[place], stop: stop}
	f.open, f.idle, f.looks = append(f.open, c), slices.Delete(f.idle, place, place+1), 0
	f.begun++
	return c
}

// end takes note of a call's answer, and reports whether that counts. That of a stopped call does not.
func (f *field) end(c *call) bool {
	if !slices.Contains(f.open, c) {
		return false
	}
	f.retire(c)
	f.failed[c.copy] = true // or else the transfer is over
	return true
}

func (f *field) retire(c *call) {
	c.stop()
	f.open = slices.DeleteFunc(f.open, func(other *call) bool { return other == c })
	f.idle = append(f.idle, c.copy)
}

// look stops the calls that only take from an earlier one, and reports whether another should begin.
func (f *field) look() bool {
	var best, total float64
	for _, c := range f.open {
		now := c.arrived.Load()
		if c.counted == 0 {
			c.sending = f.looked
		}
		c.counted, c.rate = now, float64(now-c.counted)/max(time.Since(f.looked), f.Look).Seconds()
		if c.pace = c.rate; c.rate > 0 {
			c.pace = max(c.rate, float64(now)/max(time.Since(c.sending), f.Look).Seconds())
		}
		best, total = max(best, c.rate), total+c.rate
	}
	f.looks, f.looked = f.looks+1, time.Now()
	mayBegin := len(f.idle) > 0 && f.looks >= trialLooks
	// On a thin link only the calls together have a fair rate.
	isFair := func(c *call) bool { return max(c.pace, total) >= fairRate }
	lead := slices.IndexFunc(f.open, func(c *call) bool { return c.counted <= f.Worth && c.pace >= best/2 && isFair(c) })
	if lead < 0 {
		return mayBegin || f.untried() >= 0 && total < fairRate
	}
	leader := f.open[lead]
	for _, c := range slices.Clone(f.open[lead+1:]) {
		// One look says little, since the call may have spent most of it on round trips.
		if c.shared++; c.rate < leader.rate/4 {
			c.shared = 0
		} else if c.shared > 1 {
			f.retire(c)
			f.Trials.last.Store(&trial{time.Now(), total, f.Trials.latest().number + 1})
			f.looks, mayBegin = 0, false // What it has in flight takes the link for a while yet.
		}
	}
	last := f.Trials.latest()
	if time.Since(last.at) < trialMemory && total >= last.rate/2 { // the link is full
		return false
	}
	return mayBegin || f.begun == 1 && len(f.idle) > 0
}

type watcherKey struct{}

// Watch returns a context whose requests show their replies to w as they arrive, and to any earlier watcher too.
func Watch(ctx context.Context, w io.Writer) context.Context {
	return context.WithValue(ctx, watcherKey{}, io.MultiWriter(Watcher(ctx), w))
}

// Watcher returns what must be shown the reply to a request under ctx.
func Watcher(ctx context.Context) io.Writer {
	if w, ok := ctx.Value(watcherKey{}).(io.Writer); ok {
		return w
	}
	return io.Discard
}

// Watching shows each reply to the [Watcher] of its request. It belongs beneath any decompression, which yields nothing until a whole block has come.
type Watching struct{ http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (w Watching) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := w.RoundTripper.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	var body io.Reader = resp.Body
	if len(resp.TransferEncoding) > 0 {
		body = byPackets{body}
	}
	resp.Body = struct {
		io.Reader
		io.Closer
	}{io.TeeReader(body, Watcher(req.Context())), resp.Body}
	return resp, nil
}

// byPackets is for a chunked body. A read of that waits for all that it asks of a chunk, which may be a whole tile.
type byPackets struct{ io.Reader }

func (r byPackets) Read(p []byte) (int, error) { return r.Reader.Read(p[:min(len(p), 1<<10)]) }
