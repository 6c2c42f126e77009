package client

import (
	"sync/atomic"
	"time"
)

// origin is long before any moment that is noted, so the zero moment is long ago.
var origin = time.Now().Add(-24 * time.Hour)

// A moment is a time on the monotonic clock, so setting the machine's clock does not move it.
type moment time.Duration

func momentOf(t time.Time) moment { return moment(t.Sub(origin)) }

// A sharedMoment is a moment that is safe for concurrent use.
type sharedMoment struct{ value atomic.Int64 }

func (s *sharedMoment) Load() moment   { return moment(s.value.Load()) }
func (s *sharedMoment) Store(m moment) { s.value.Store(int64(m)) }
func (s *sharedMoment) CompareAndSwap(old, m moment) bool {
	return s.value.CompareAndSwap(int64(old), int64(m))
}

func (s *sharedMoment) setToNow()            { s.Store(momentOf(time.Now())) }
func (s *sharedMoment) since() time.Duration { return time.Since(origin) - time.Duration(s.Load()) }

// clockSlack is how far a checkpoint may be ahead of a clock that counts as right.
const clockSlack = 2 * time.Second

// AgeIsKnown reports whether Age means anything at now. It does not if the
// checkpoint is dated later, which shows that this machine's clock is behind.
func (h *Head) AgeIsKnown(now time.Time) bool { return h.Time.Sub(now) <= clockSlack }

// mayBeStale reports whether h may be over staleAfter old at now. It is at least
// as old as the client has known it, whatever the machine's clock says.
func (h *Head) mayBeStale(now time.Time) bool {
	return h.Age(now) > staleAfter || !h.AgeIsKnown(now) || now.Sub(h.seen) > staleAfter
}
