package client

import (
	"strconv"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/api"
)

// Each new checkpoint costs a client two requests, a quorum's signatures and a write to disk, and
// ends the use of every cached answer. So where that counts, lookups ask to move in steps.

const (
	// A client that makes busyRate calls a second, over at least as many calls, moves every busyStep.
	busyRate = 1000
	busyStep = 250 * time.Millisecond
)

var busyArg, proxiedArg = stepArg(busyStep), stepArg(api.MaxStep)

func stepArg(step time.Duration) string { return "&step=" + strconv.FormatInt(step.Milliseconds(), 10) }

// lookupArgs says which checkpoints may answer a lookup at e. Equal arguments share a cached answer.
// So a client that has been away leaves out its own checkpoint, unless strict: it is nobody else's,
// and the answer will hardly be older. If it is, the client refuses it all the same.
func (c *Client) lookupArgs(e *endpoint, floor *Head, now time.Time, strict bool) (least, step string) {
	switch {
	case e.Claims.Proxied.Load():
		step = proxiedArg
	case c.pace.busy.Load():
		step = busyArg
	}
	if !strict && floor != nil && floor.mayBeStale(now) && !e.Claims.Direct.Load() {
		floor = nil
	}
	return floor.floor(), step
}

// pace tells whether a client is busy.
type pace struct {
	busy atomic.Bool
	// calls is the client's count of calls at the time since.
	calls uint32
	since time.Time
}

// note runs under the memory's mutex, at each new head.
func (p *pace) note(calls uint32) {
	made, took := calls-p.calls, time.Since(p.since)
	if made >= busyRate || took >= time.Second {
		p.busy.Store(float64(made) >= busyRate*took.Seconds())
		p.calls, p.since = calls, time.Now()
	}
}
