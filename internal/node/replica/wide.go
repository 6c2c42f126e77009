package replica

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"meridian.example/cadastre/entry"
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

// wideTurns lets one wide change be admitted at a time. Each holder has one place in the queue for
// a turn, however many requests it sends, or it could keep all others waiting until they give up.
type wideTurns struct {
	// turn holds a value during a turn and its pause.
	turn chan struct{}

	mu sync.Mutex
	// queued has a channel for each holder in the queue, which is closed when it leaves.
	queued map[entry.HolderID]chan struct{}
}

func newWideTurns() *wideTurns {
	return &wideTurns{turn: make(chan struct{}, 1), queued: map[entry.HolderID]chan struct{}{}}
}

// take waits for a turn for one of a holder's changes, and reports false if ctx ends or giveUp comes first.
func (w *wideTurns) take(ctx context.Context, holder entry.HolderID, giveUp time.Time) bool {
	ctx, cancel := context.WithDeadline(ctx, giveUp)
	defer cancel()
	for ctx.Err() == nil {
		left, joined := w.join(holder)
		if joined {
			return w.wait(ctx, holder)
		}
		select {
		case <-left:
		case <-ctx.Done():
		}
	}
	return false
}

// join gives the holder its place in the queue. If that is taken, left is closed once it is free.
func (w *wideTurns) join(holder entry.HolderID) (left <-chan struct{}, joined bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if left, taken := w.queued[holder]; taken {
		return left, false
	}
	w.queued[holder] = make(chan struct{})
	return nil, true
}

// wait waits in the holder's place, and then leaves it.
func (w *wideTurns) wait(ctx context.Context, holder entry.HolderID) (got bool) {
	select {
	case w.turn <- struct{}{}:
		got = true
	case <-ctx.Done():
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	close(w.queued[holder])
	delete(w.queued, holder)
	return got
}

// end ends a turn that held the lock for this long.
func (w *wideTurns) end(held time.Duration) {
	time.AfterFunc(widePause*held, func() { <-w.turn })
}

// actingHolder is the holder in whose name a change waits: its first party, or the pool if it has none.
func actingHolder(c logged) entry.HolderID {
	if parties := c.Parties(); len(parties) > 0 {
		return parties[0]
	}
	return entry.Pool
}
