package peer

import (
	"context"
	"errors"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
)

// PingPath is a call that does nothing. Any reply will do, even that there is no such call.
const PingPath = "/ping"

const (
	pingEvery = 250 * time.Millisecond
	// lostAfter is the silence, beyond four round trips, that puts a replica out of reach.
	lostAfter = 3 * pingEvery
)

// Measure keeps RoundTrip current until ctx ends.
func (g *Group) Measure(ctx context.Context) {
	var wg sync.WaitGroup
	for _, id := range g.Others() {
		wg.Go(func() {
			var recent []time.Duration
			for ok := true; ok; ok = sleep.For(ctx, pingEvery) {
				c := g.Client(id)
				took, err := c.ping(ctx)
				if err != nil {
					c.noteLostPing(took, err)
					recent = nil
					c.roundTrip.Store(0)
					continue
				}
				// The median of three overlooks one pause, at either end.
				recent = append(recent[max(0, len(recent)-2):], took)
				c.roundTrip.Store(int64(slices.Sorted(slices.Values(recent))[(len(recent)-1)/2]))
				c.answerDue.Store(new(time.Now().Add(lostAfter + 4*slices.Max(recent))))
				if len(recent) == 3 && slices.Max(recent) < briskSilence/4 {
					c.starved.Store(false)
				}
			}
		})
	}
	wg.Wait()
}

// noteLostPing moves to the patient connection if the brisk one was dropped for its silence.
// The replica may only be slow, and then no brisk connection would last long enough to show it.
func (c *Client) noteLostPing(took time.Duration, err error) {
	if took >= briskSilence && !errors.Is(err, ErrUnreached) && !c.starved.Load() {
		c.patient.CloseIdleConnections() // an old one may be dead unnoticed
		c.starved.Store(true)
	}
}

// ping times one call, without any handshakes.
func (c *Client) ping(ctx context.Context) (time.Duration, error) {
	var connected atomic.Pointer[time.Time]
	connected.Store(new(time.Now()))
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(new(time.Now())) }}
	_, err := c.Call(httptrace.WithClientTrace(ctx, trace), PingPath, nil)
	if err != nil && !errors.Is(err, ErrNoSuchCall) {
		return time.Since(*connected.Load()), err
	}
	return max(1, time.Since(*connected.Load())), nil
}

// RoundTrip returns how long a majority of the replicas takes to answer this one,
// or else all that do answer. It includes their waits for a processor, and is 0 until one has answered.
func (g *Group) RoundTrip() time.Duration {
	g.mu.RLock()
	defer g.mu.RUnlock()
	times := []time.Duration{0} // this replica's own
	for _, c := range g.clients {
		if took := c.roundTrip.Load(); took > 0 {
			times = append(times, time.Duration(took))
		}
	}
	slices.Sort(times)
	return times[min(len(g.clients)/2, len(times)-1)]
}

// IsCutOff reports whether so many replicas have stopped answering this one that the rest are no majority.
func (g *Group) IsCutOff() bool {
	g.mu.RLock()
	defer g.mu.RUnlock()
	inReach, now := len(g.clients), time.Now()
	for _, c := range g.clients {
		if due := c.answerDue.Load(); due != nil && now.After(*due) {
			inReach--
		}
	}
	return inReach <= len(g.clients)/2
}

// Patience stretches a time limit that suits near replicas by enough round trips to connect and call.
func (g *Group) Patience(near time.Duration) time.Duration { return near + 4*g.RoundTrip() }
