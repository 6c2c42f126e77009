package replica

import (
	"context"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
)

// A freezeCounter counts the times that this process has stood still for longer than mostLag.
type freezeCounter struct{ last atomic.Pointer[pulse] }

// A pulse is a time at which the process ran, and the count up to then.
type pulse struct {
	at      time.Time
	freezes uint64
}

func (c *freezeCounter) run(ctx context.Context) {
	for running := true; running; running = sleep.For(ctx, mostLag/10) {
		c.last.Store(new(c.now()))
	}
}

// now counts a freeze that has just ended too, since a reader may wake before run does.
func (c *freezeCounter) now() pulse {
	last, p := c.last.Load(), pulse{at: time.Now()}
	if last == nil {
		return p
	}
	// The monotonic clock stands still while the machine is suspended, so the wall clock is asked too.
	if p.freezes = last.freezes; max(p.at.Sub(last.at), p.at.Sub(last.at.Round(0))) > mostLag {
		p.freezes++
	}
	return p
}
