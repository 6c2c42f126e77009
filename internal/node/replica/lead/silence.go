package lead

import "time"

// A follower counts its leader's silence in ticks of Raft's clock. A heartbeat is due every two.
const (
	// UsualSilence is when a follower gives its leader up. The first in turn stands one tick later.
	UsualSilence = 11
	// ShortSilence takes its place where changes have no time to spare, and the leader has been steady.
	ShortSilence = 6
	// A leader that is heard again after unsteadySilence is not steady for the next unsteadyLasts.
	unsteadySilence, unsteadyLasts = 4, 400
)

// A Silence follows the gaps between a leader's messages.
type Silence struct{ ticks, unsteadyFor int }

// Heard notes a message from the leader.
func (s *Silence) Heard() {
	if s.ticks >= unsteadySilence {
		s.unsteadyFor = unsteadyLasts
	}
	s.ticks = 0
}

// NewLeader starts the count afresh. Nobody can tell whether the last leader died or was only starved,
// so the next is not steady if the last was given up: starved leaders must not be toppled one after another.
func (s *Silence) NewLeader() {
	if s.ticks >= ShortSilence {
		s.unsteadyFor = unsteadyLasts
	}
	s.ticks = 0
}

// Tick notes a tick, and reports whether to give the leader up now. After an early
// try the usual one still comes, since the others may not have found the leader steady.
func (s *Silence) Tick(pressed bool) (giveUp, early bool) {
	s.ticks++
	s.unsteadyFor = max(0, s.unsteadyFor-1)
	early = s.ticks == ShortSilence && pressed && s.unsteadyFor == 0
	return early || s.ticks == UsualSilence, early
}

// Worries reports whether a steady leader has just missed a heartbeat. That is too little to give it up, but enough to prepare.
func (s *Silence) Worries() bool { return s.ticks == unsteadySilence && s.unsteadyFor == 0 }

// RoundTimes are how long the last two rounds were open at a replica.
type RoundTimes [2]time.Duration

// With returns the times after one more round.
func (t RoundTimes) With(took time.Duration) RoundTimes { return RoundTimes{t[1], took} }

// ToSave returns how long a change may need if rounds are slow, and otherwise 0. It waits for the round before its own too.
// One long round may have been an outage. It was, if the gap between the last two checkpoints is short again.
func (t RoundTimes) ToSave(gap time.Duration) time.Duration {
	const slow, slowest = RefreshAfter + StaleAfter, 13 * time.Second // two calls to witnesses that take 6 s
	if t[0] < slow && gap < slow {
		return 0
	}
	return 2*min(t[1], slowest) + time.Second
}

// Pressed reports whether the length of an election decides if changes are saved within 2 s. A change
// waits for a round and a half, and a trip that is made again. Quicker rounds leave time, and slower ones use it all anyway.
func (t RoundTimes) Pressed() bool {
	const quick, slow = 450 * time.Millisecond, 1200 * time.Millisecond
	return min(t[0], t[1]) > quick && min(t[0], t[1]) < slow
}
