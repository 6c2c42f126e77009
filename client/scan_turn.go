package client

import (
	"context"
	"sync"
	"time"

	"meridian.example/cadastre/client/internal/transport"
)

// steadyBytes is how much of its tiles a replica must send in each readAttempt to be left the link.
const steadyBytes = 256 << 10

// A linkTurn lets one attempt at a stretch use the client's link at a time. A read
// asks another replica whenever one is late. If the link is what is slow, those
// attempts would only share it, and none would finish a large tile.
type linkTurn struct {
	taken chan struct{}
	// ends is half way from the first attempt to the end of the call.
	ends time.Time
	once sync.Once
}

func newLinkTurn() *linkTurn { return &linkTurn{taken: make(chan struct{}, 1)} }

// run waits for the turn, and calls attempt. The turn passes on if that fails, or once e's
// tiles stop coming steadily. After a success it does not: a request cannot be called back.
// Liars can send steadily too, one after another, so nobody waits past turn.ends.
func (turn *linkTurn) run(ctx context.Context, e *endpoint, attempt func() error) error {
	turn.once.Do(func() { turn.ends = time.Now().Add(time.Until(transport.Deadline(ctx, 0)) / 2) })
	select {
	case turn.taken <- struct{}{}:
	case <-time.After(time.Until(turn.ends)):
		return attempt()
	case <-ctx.Done():
		return ctx.Err()
	}
	ended := make(chan error, 1)
	go func() {
		tick := time.NewTicker(readAttempt)
		defer tick.Stop()
		for steady := true; steady; {
			before := e.TileBytes.Load()
			select {
			case <-tick.C:
				steady = e.TileBytes.Load()-before >= steadyBytes
			case err := <-ended:
				if err == nil {
					return
				}
				steady = false
			}
		}
		<-turn.taken
	}()
	err := attempt()
	ended <- err
	return err
}
