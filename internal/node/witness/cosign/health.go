package cosign

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// A Signer is how one cosigner has been doing.
type Signer struct {
	Name    string        `json:"name"`
	Mirror  bool          `json:"mirror"`
	Signing bool          `json:"signing"` // its last try worked, and it is not hanging
	Size    uint64        `json:"size"`    // of the last checkpoint that it cosigned
	Latency time.Duration `json:"latency_ns"`
	Error   string        `json:"error,omitempty"`

	tries [lanes]openTry
	// took is how long its last step lasted, or 0 if that failed or was more like an outage.
	took time.Duration
	// failed is the round that its last finished try failed on.
	failed *Round
	// unexplained means that its last try failed, and no health check has since. Then a good one proves nothing.
	unexplained bool
	// timestamp is from its last cosignature.
	timestamp timestamp
}

// An openTry is what one lane is doing. It has no round while the lane is idle.
type openTry struct {
	round   *Round
	began   time.Time
	abandon context.CancelFunc
	// answered is set once this try has had a reply, and abandoned if the try before it was given up.
	answered, abandoned bool
}

// health has a Signer for each witness, then each mirror.
type health struct {
	mu      sync.Mutex
	signers []Signer
}

func (h *health) update(index int, change func(*Signer)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change(&h.signers[index])
}

// abandonBefore ends the witnesses' tries in one lane that are about rounds before r.
//
// That closes a call's connection, so a far witness that met this in every round would never
// finish one. So one that has answered within its try is spared, and unless the
// need is pressing, so is one whose last try was abandoned.
func (h *health) abandonBefore(r *Round, l lane, pressing bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for i := range h.signers {
		try := h.signers[i].tries[l]
		if !h.signers[i].Mirror && try.round != nil && try.round != r && !try.answered && (pressing || !try.abandoned) {
			try.abandon()
		}
	}
}

// A witness that a round leaves waiting is checked after firstCheck, which a round among sound nodes seldom reaches.
const firstCheck, checkEvery = 400 * time.Millisecond, time.Second

// checkHealthUntil waits for the witness's turn in r, or for the end of r. While the
// mirrors are down that turn never comes, and only these checks tell how the witness is.
func (a *asker) checkHealthUntil(ctx context.Context, r *Round, turn <-chan struct{}) {
	var hanging <-chan time.Time
	due, answer := time.After(firstCheck), make(chan error, 1)
	for {
		select {
		case <-due:
			hanging = time.After(hangingAfter)
			// The call may outlast the wait, since ending it would close a connection that the rounds use.
			go func() { answer <- a.collector.options.Client.checkHealth(ctx, a.to) }()
		case <-hanging:
			a.noteHealth(errHanging)
		case err := <-answer:
			a.noteHealth(err)
			due, hanging = time.After(checkEvery), nil
		case <-turn:
			return
		case <-r.superseded:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (a *asker) noteHealth(err error) {
	a.collector.health.update(a.index, func(s *Signer) {
		if err != nil {
			s.Signing, s.Error, s.unexplained = false, err.Error(), false
		} else if !s.unexplained {
			s.Signing, s.Error = true, ""
		}
	})
}

var errHanging = errors.New("it is not answering")

// hangingAfter is how long a call may be open before its cosigner stops counting
// as signing.
const hangingAfter = 2 * time.Second

// Signers reports on each witness, then each mirror.
func (c *Collector) Signers() []Signer {
	r := c.current()
	unasked := r.Signed != nil && r.AwaitsCopy()
	c.health.mu.Lock()
	defer c.health.mu.Unlock()
	report := slices.Clone(c.health.signers)
	hangs := func(try openTry) bool { return try.round != nil && time.Since(try.began) > hangingAfter }
	for i, s := range report {
		if s.Error == "" && slices.ContainsFunc(s.tries[:], hangs) {
			report[i].Signing, report[i].Error = false, errHanging.Error()
		} else if s.Error == "" && unasked && !s.Signing && !s.Mirror {
			report[i].Error = "it has not been asked, since too few mirrors have the open round: start the mirrors"
		}
	}
	return report
}

// Failing reports whether so many cosigners have failed on the present round
// that the rest are no quorum. Those that only hang are not counted.
func (c *Collector) Failing() bool {
	r := c.current()
	c.health.mu.Lock()
	defer c.health.mu.Unlock()
	left := map[bool]int{}
	for _, s := range c.health.signers {
		if s.failed != r {
			left[s.Mirror]++
		}
	}
	return left[false] < c.plan.Witnesses.Quorum || left[true] < c.plan.Mirrors.Quorum
}

// slowestTry is the longest that counts as slowness. A longer try has spanned an outage.
const slowestTry = 15 * time.Second

func (s *Signer) timeStep(l lane) {
	if s.took = time.Since(s.tries[l].began); s.took > slowestTry {
		s.took = 0
	}
}

// noteFed ends the first of the two steps in a mirror's try, and starts the clock of the second.
// A push that resumes says so again at once, which tells nothing.
func (h *health) noteFed(r *Round, mirror string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for i := range h.signers {
		if s := &h.signers[i]; s.Name == mirror && s.tries[cosigning].round == r && time.Since(s.tries[cosigning].began) > s.took {
			s.timeStep(cosigning)
			s.tries[cosigning].began = time.Now()
		}
	}
}

// RoundTime returns how long a round takes by the cosigners' last answers. It is 0 if so many have failed,
// or are overdue by their own measure, that the rest are no quorum. So it tells slow ones from absent ones.
func (c *Collector) RoundTime() time.Duration {
	r := c.current()
	c.health.mu.Lock()
	defer c.health.mu.Unlock()
	took := map[bool][]time.Duration{}
	for _, s := range c.health.signers {
		overdue := func(try openTry) bool { return try.round != nil && time.Since(try.began) > max(hangingAfter, 2*s.took) }
		if s.failed != r && !slices.ContainsFunc(s.tries[:], overdue) {
			took[s.Mirror] = append(took[s.Mirror], s.took)
		}
	}
	var round time.Duration
	for mirror, quorum := range map[bool]int{false: c.plan.Witnesses.Quorum, true: c.plan.Mirrors.Quorum} {
		if len(took[mirror]) < quorum {
			return 0
		}
		if slices.Sort(took[mirror]); quorum > 0 {
			round += 2 * took[mirror][quorum-1] // each role has two steps
		}
	}
	return round
}
