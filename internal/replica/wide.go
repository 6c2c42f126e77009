package replica

import (
	"context"
	"errors"
	"math"
	"time"
)

// Admission holds the leader's lock, and a change over a wide range can read any number of
// holdings and records. So every change is first tried within rules.FewReads. One that needs
// more waits for its turn outside the lock, and such turns take a bounded share of the time.

const (
	// widePause is how many times as long as a wide change held the lock the next one must wait.
	widePause = 3
	// widePatience is how long after its admission began a request may still get a turn.
	widePatience = 2 * time.Second
	// unlimitedReads is what a change may read in its turn.
	unlimitedReads = math.MaxInt
)

var errWideBusy = errors.New("the leader is busy with changes that each cover many holdings or records: send this one again in a moment")

// An allowance is what admitting one change may take, and what it took.
type allowance struct {
	limit, reads int
	// denied is why the change is turned away unjudged, unless it has a place already.
	denied error
}

// wideTurns lets one wide change be admitted at a time. It holds a value during a turn and its pause.
type wideTurns chan struct{}

// take waits for a turn, and reports false if ctx ends or giveUp comes first.
func (w wideTurns) take(ctx context.Context, giveUp time.Time) bool {
	ctx, cancel := context.WithDeadline(ctx, giveUp)
	defer cancel()
	if ctx.Err() != nil {
		return false
	}
	select {
	case w <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// end ends a turn that held the lock for this long.
func (w wideTurns) end(held time.Duration) {
	time.AfterFunc(widePause*held, func() { <-w })
}
