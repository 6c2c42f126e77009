package replica

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/trust"
)

// A clockReading bounds the witnesses' time at one moment of this machine's.
// The bounds are far apart if the witnesses were slow to answer.
type clockReading struct {
	at, earliest, latest time.Time
}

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
	l.clocks.Store(&clockReading{at: now, earliest: earliest, latest: latest})
}

// witnessedNow returns the time by the witnesses' clocks. Admission goes by it, as the audit
// does, so that a leader with a wrong clock neither logs a lapsed transfer nor refuses a good one.
// Until its first quorum a leader can only guess. It admits nothing then, and must end no hold.
func (m *admitter) witnessedNow() time.Time {
	now := time.Now()
	if last := m.clocks.Load(); last != nil {
		return last.correct(now)
	}
	if least := m.witnessedAtLeast(); least.After(now) {
		return least
	}
	return now
}

// holdsEndBy returns a time by which holds may be taken to have ended.
func (m *admitter) holdsEndBy() time.Time {
	if m.clocks.Load() == nil {
		return m.witnessedAtLeast()
	}
	return m.witnessedNow()
}

// witnessedAtLeast returns a time that the witnesses' clocks have reached, whatever this machine's shows.
func (p *progress) witnessedAtLeast() time.Time {
	return p.published.Load().WitnessedAtLeast(time.Now())
}

// askTime is witnessedNow without the guess. A leader may have had no quorum since it began, and in a fenced epoch never will.
// Nor can it tell how old its reading is, since its clocks may have stood still. So it asks the witnesses.
// Their replies are not signed, so only a new hold is dated by them, and never before the time that they have signed.
func (l *leader) askTime(ctx context.Context) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, drainFor)
	defer cancel()
	group, began := l.line.Load().tip().epoch().Config.Witnesses, time.Now()
	poll := cosigners.Ask(ctx, group.Members, func(ctx context.Context, w trust.Cosigner) (time.Time, error) {
		date, err := l.replica.cosigners.Date(ctx, w)
		return date.Add(-time.Since(began)), err // as it was when the poll began, or a little earlier
	})
	if poll.Wait(func() bool { return len(poll.Replies) >= group.Quorum }, 0); len(poll.Replies) < group.Quorum {
		return time.Time{}, errors.New("too few witnesses have told the time, so the hold may end early or late: repeat the command")
	}
	dates := slices.SortedFunc(maps.Values(poll.Replies), time.Time.Compare)
	date := dates[len(dates)-group.Credible()] // which liars can move neither way
	now := clockReading{at: began, earliest: date, latest: date.Add(time.Since(began) + time.Second)}.correct(time.Now())
	if least := l.holdsEndBy(); least.After(now) {
		return least, nil
	}
	return now, nil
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
