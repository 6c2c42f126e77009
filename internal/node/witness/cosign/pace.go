package cosign

import "time"

const (
	// relearnWidth is how many places a starting cosigner has for its calls. A set
	// of the usual size is asked all at once.
	relearnWidth  = 48
	leastPatience = 250 * time.Millisecond
)

// A pacer lets a survey go as fast as answers come, and slowly while few do.
// Witnesses that start together would otherwise keep each other too busy to answer.
//
// Each call takes a place. An answer frees it. A failure parks it, until another
// call is answered or a pause is over. So a survey speeds up wherever most calls
// succeed, which they do once a quorum is up. A call that hangs frees its place
// when the place's patience runs out, and that doubles, in case all are just slow.
type pacer struct {
	witnesses      int
	places, parked chan time.Duration // each with its patience
	mostPatience   time.Duration
}

func newPacer(width, witnesses int) *pacer {
	p := &pacer{witnesses: witnesses, places: make(chan time.Duration, width), parked: make(chan time.Duration, width)}
	p.mostPatience = max(leastPatience, time.Duration(witnesses)*10*time.Millisecond)
	for range min(width, witnesses) {
		p.places <- leastPatience
	}
	return p
}

// use makes a call in a place taken from p.places.
func (p *pacer) use(patience time.Duration, call func() (answered bool)) {
	free := func(took time.Duration) { p.places <- min(max(2*took, leastPatience), p.mostPatience) }
	start := time.Now()
	overdue := time.AfterFunc(patience, func() { free(patience) })
	answered := call()
	if answered {
		p.unpark()
	}
	held := overdue.Stop() // or else the timer has freed the place already
	switch {
	case held && answered:
		free(time.Since(start))
	case held:
		p.parked <- patience
	}
}

func (p *pacer) unpark() {
	select {
	case patience := <-p.parked:
		p.places <- patience
	default:
	}
}

// pause returns how often to unpark a place, while short answers are still needed.
// Far from a quorum there is no hurry. Near one, each of a small set is asked about
// four times a second.
func (p *pacer) pause(short int) time.Duration {
	return max(time.Duration(short)*400*time.Microsecond, 250*time.Millisecond/time.Duration(p.witnesses), 5*time.Millisecond)
}

// timeout is how long a call may take before it is made again. In a crowd, a second
// call only adds to the work that made it slow.
func (p *pacer) timeout() time.Duration { return max(callTimeout, 3*p.mostPatience) }
