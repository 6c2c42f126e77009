package replica

import (
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/trust"
)

// A clockReading is a time that witnesses gave, somewhere between two moments of this machine's.
// Those are far apart if the round had to wait for cosigners.
type clockReading struct{ witnessed, asked, answered time.Time }

// correct returns the time nearest to now that fits the reading.
func (c clockReading) correct(now time.Time) time.Time {
	earliest := c.witnessed.Add(now.Sub(c.answered))
	latest := c.witnessed.Add(now.Sub(c.asked) + time.Second) // timestamps are rounded down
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
func (l *leader) readClocks(epoch *trust.Epoch, note *checkpoint.Signed, asked time.Time) {
	// Liars can move neither way the oldest of the fewest newest lines that must include an honest one.
	witnessed := epoch.ClaimedTimeOf(note, epoch.Config.Witnesses.Credible())
	l.clocks.Store(&clockReading{witnessed, asked, time.Now()})
}

// witnessedNow returns the time by the witnesses' clocks. Admission goes by it, as the audit
// does, so that a leader with a wrong clock neither logs a lapsed transfer nor refuses a good one.
// Until its first quorum, a leader has only its own clock.
func (l *leader) witnessedNow() time.Time {
	last := l.clocks.Load()
	if last == nil {
		return time.Now()
	}
	return last.correct(time.Now())
}
