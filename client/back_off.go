package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/base/sleep"
)

const (
	// The pause after a busy refusal doubles between these bounds. It is cut by up to half at random, or those who were refused together would return together.
	shortestBusyPause, longestBusyPause = 200 * time.Millisecond, 4 * time.Second
	// busyTimeouts is how many of the client's timeouts a patient submission may pass with nothing saved.
	busyTimeouts = 8
)

// A busyError is a replica's reason for a refusal that comes of an overload.
type busyError struct{ error }

func isBusy(err error) bool {
	_, overloaded := errors.AsType[busyError](err)
	return OutcomeOf(err) == api.Refused && (overloaded || hasCode(err, api.CodeBusy))
}

// SubmitPatiently is SubmitMany for a job that would rather finish late than fail. While the registry
// is overloaded, it backs off and sends the changes that it turned away again, in order. It stops waiting
// once none has been saved for eight times Options.Timeout, which is 2 minutes by default.
func (c *Client) SubmitPatiently(ctx context.Context, changes []*Change) []Result {
	patience := busyPatience{send: c.sender.send, lasts: busyTimeouts * c.options.Timeout, since: time.Now()}
	return c.submitInBatches(ctx, changes, patience.sendUntilTaken)
}

// A busyPatience is one call's wait for an overloaded registry.
type busyPatience struct {
	send  func(context.Context, []*write)
	lasts time.Duration
	since time.Time // when the call last had a change saved
}

func (p *busyPatience) sendUntilTaken(ctx context.Context, writes []*write) {
	for pause := shortestBusyPause; ; pause = min(2*pause, longestBusyPause) {
		p.send(ctx, writes)
		var again []*write
		for _, w := range writes {
			switch outcome := OutcomeOf(w.result.Err); {
			case outcome == api.Saved:
				p.since = time.Now()
			case isBusy(w.result.Err), outcome == api.Unknown && w.metOverload, // a change in doubt is never called refused
				again != nil && (outcome == api.Refused || w.change.InDoubt): // it may build on one that found no room
				again = append(again, newWrite(w.change, w.result))
			}
		}
		if again == nil || time.Since(p.since) >= p.lasts || !sleep.For(ctx, pause-rand.N(pause/2)) {
			return
		}
		writes = again
		for _, w := range writes {
			*w.result = Result{}
		}
	}
}
