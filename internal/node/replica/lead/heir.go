package lead

import "time"

// A leader hands over when it has measured that another replica would do better.
// Where all are slow alike, nobody would, and a change of leader only adds delay.

const (
	// slowWrite is when a disk starts to count in an update's time, which includes several writes.
	slowWrite = 200 * time.Millisecond
	// clearlyBetter is how many times quicker an heir must be, so that noise does not move the lead.
	clearlyBetter = 4
	// HeadStart is how long the leader tries the cosigners by itself before it troubles the others.
	HeadStart = 150 * time.Millisecond
)

// A Disk is how long a replica's two latest writes took, and how long the open one has.
type Disk struct {
	Previous time.Duration `json:"previous_ns"`
	Last     time.Duration `json:"last_ns"`
	Open     time.Duration `json:"open_ns"`
}

// atBest overlooks one slow write, unless it is very slow.
func (d Disk) atBest() time.Duration {
	return max(min(d.Previous, d.Last), min(d.Last, d.Open), d.Open/4)
}

// Limps reports whether it is worth asking the others about their disks.
func (d Disk) Limps() bool { return d.atBest() > slowWrite }

// YieldsTo reports whether a leader with this disk hands over to a replica with the other.
func (d Disk) YieldsTo(other Disk) bool {
	return d.Limps() && clearlyBetter*max(other.Previous, other.Last, other.Open) < d.atBest()
}

// Outrun returns how long the leader gets to reach a quorum of cosigners, once
// another replica has done so in took. The leader's connections are busy, so it pays for handshakes too.
func Outrun(took time.Duration) time.Duration { return clearlyBetter*took + 2*HeadStart }
