package replica

import "time"

// witnessedAt returns when p was cosigned. It is the oldest of the fewest newest lines that must
// include an honest witness's, so liars can move it neither way.
func witnessedAt(p *sealedState) time.Time {
	epoch := p.epoch()
	// Timestamps are rounded down to a second.
	return epoch.ClaimedTimeOf(p.note, epoch.Config.Witnesses.Credible()).Add(time.Second)
}

// witnessedNow returns the time by the witnesses' clocks. Admission goes by it, as the audit
// does, so that a leader with a wrong clock neither logs a lapsed transfer nor refuses a good one.
func (r *Replica) witnessedNow() time.Time {
	last := r.published.Load()
	if last.witnessed.IsZero() {
		return time.Now()
	}
	return last.witnessed.Add(time.Since(last.at))
}
