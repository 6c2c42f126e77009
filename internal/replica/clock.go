package replica

import (
	"context"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/sleep"
)

// A clockReading bounds the witnesses' time at one moment of this machine's.
// The bounds are far apart if the witnesses were slow to answer.
type clockReading struct{ at, earliest, latest time.Time }

// correct returns the time nearest to now that fits the reading.
func (c clockReading) correct(now time.Time) time.Time {
	passed := now.Sub(c.at)
	earliest, latest := c.earliest.Add(passed), c.latest.Add(passed)
	switch {
	case now.Before(earliest):
		return earliest
	case now.After(latest):
		return latest
	}
	return now
}

// readClocks notes the time on a checkpoint that this leader has just had cosigned. One from a disk
// or a peer would not do, since nothing says how long ago it was signed.
func (l *leader) readClocks(note *checkpoint.Signed) {
	now := time.Now()
	earliest, latest := l.asking.Load().Time(note, now)
	l.clocks.Store(&clockReading{now, earliest, latest})
}

// witnessedNow returns the time by the witnesses' clocks. Admission goes by it, as the audit
// does, so that a leader with a wrong clock neither logs a lapsed transfer nor refuses a good one.
// Until its first quorum a leader has only its own clock, and admits nothing.
func (m *admitter) witnessedNow() time.Time {
	last := m.clocks.Load()
	if last == nil {
		return time.Now()
	}
	return last.correct(time.Now())
}

// awaitClocks holds new changes until this leader has read the witnesses' clocks, or turns
// changes away. That delays none of them, since nothing is sealed before the first quorum, and
// then not before the caller has admitted them and called done.
func (m *admitter) awaitClocks(ctx context.Context, b *pendingBatch) (done func()) {
	m.held.Add(1)
	if changed := m.awaitsClocks(b); changed != nil {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return sync.OnceFunc(func() { m.held.Add(-1) })
}

// awaitsClocks returns nil unless b has a new change, which only the lack of clocks keeps out.
// The channel is closed once they are read, or when the leader refuses writes or ends.
func (m *admitter) awaitsClocks(b *pendingBatch) <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed() != nil || m.clocks.Load() != nil {
		return nil
	}
	for i, c := range b.changes {
		if _, placed := m.placeOf(c); !placed && b.decisions[i].Outcome == "" {
			return m.run.changed
		}
	}
	return nil
}

// awaitHeld lets the changes that waited for the first quorum into the first round. Otherwise
// the quickest would get a round of its own, and the rest would wait for that too.
func (m *admitter) awaitHeld() {
	for m.held.Load() > 0 && sleep.For(m.ctx, time.Millisecond) {
	}
}
