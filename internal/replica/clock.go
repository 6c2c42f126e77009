package replica

import (
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/trust"
)

// A clockReading is one moment by the witnesses' clocks and by this machine's.
type clockReading struct{ witnessed, at time.Time }

// readClocks notes the time on a checkpoint that this leader has just had cosigned. One from a disk
// or a peer would not do, since nothing says how long ago it was signed.
func (l *leader) readClocks(epoch *trust.Epoch, note *checkpoint.Signed) {
	// Liars can move neither way the oldest of the fewest newest lines that must include an honest one.
	witnessed := epoch.ClaimedTimeOf(note, epoch.Config.Witnesses.Credible())
	// Timestamps are rounded down to a second.
	l.clocks.Store(&clockReading{witnessed.Add(time.Second), time.Now()})
}

// witnessedNow returns the time by the witnesses' clocks. Admission goes by it, as the audit
// does, so that a leader with a wrong clock neither logs a lapsed transfer nor refuses a good one.
// Until its first quorum, a leader has only its own clock.
func (l *leader) witnessedNow() time.Time {
	last := l.clocks.Load()
	if last == nil {
		return time.Now()
	}
	return last.witnessed.Add(time.Since(last.at))
}
