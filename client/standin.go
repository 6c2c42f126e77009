package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/sleep"
)

// A write takes over a second where witnesses are far, so its silence alone says little. Once it
// is late, the client compares the status of its replica with another's. If only
// the other is well, that one stands in and is sent the write too. In an outage or
// an overload no replica is better than another, so nothing is sent twice.

const (
	// A write is late after lateAfter, and is looked into again as often. One that went to a frozen
	// replica then needs firstWait to show it, and two rounds at the stand-in: all within 2 s.
	lateAfter = 250 * time.Millisecond
	// comparisonLasts is how long one comparison serves all the writes at a replica.
	comparisonLasts = 200 * time.Millisecond
	// standInWait is enough to connect across an ocean, and ask.
	standInWait = time.Second
	// usualLag is how long a sound replica may take to get a checkpoint that another has.
	usualLag = 150 * time.Millisecond
)

// A comparison is the stand-in that was found for a replica at some time, or nil.
type comparison struct {
	at      time.Time
	standIn *endpoint
}

// A delivery is how one request with writes ended.
type delivery struct {
	to    *endpoint
	reply api.SubmitReply
	err   error
}

// deliver sends the writes to e, and also to a stand-in if e ails. The channel
// yields each request's delivery, and is closed after the last. The request to e
// is never given up for the stand-in's, since that would leave the writes in doubt.
func (c *Client) deliver(ctx context.Context, t *failover, e *endpoint, r *writeRequest) <-chan delivery {
	tried := &failover{failed: slices.Clone(t.failed)} // the caller may go on with t
	deliveries := make(chan delivery, 2)
	answered, stop := context.WithCancel(ctx)
	watched := make(chan struct{})
	watch := time.AfterFunc(lateAfter+uploadTime(r.body), func() {
		defer close(watched)
		if standIn := c.awaitStandIn(answered, tried, e); standIn != nil {
			deliveries <- r.post(ctx, standIn)
		}
	})
	go func() {
		defer close(deliveries)
		deliveries <- r.post(ctx, e)
		stop()
		if !watch.Stop() {
			<-watched
		}
	}()
	return deliveries
}

// awaitStandIn returns a replica that is doing better than e, or nil once ctx ends.
// It is one that the failover has yet to ask, so a round still sends each replica one request at most.
func (c *Client) awaitStandIn(ctx context.Context, t *failover, e *endpoint) *endpoint {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
			return nil
		case found := <-c.comparisons.DoChan(e.url, func() (any, error) { return c.standInFor(e), nil }):
			standIn := found.Val.(*endpoint)
			if standIn != nil && !t.hasFailed(standIn) && ctx.Err() == nil {
				return standIn
			}
		}
		sleep.For(ctx, lateAfter)
	}
	return nil
}

// standInFor compares e with one other replica, unless that has just been done.
func (c *Client) standInFor(e *endpoint) *endpoint {
	if last := e.compared.Load(); last != nil && time.Since(last.at) < comparisonLasts {
		return last.standIn
	}
	others := failover{client: c, began: time.Now(), failed: []failure{{replica: e}}}
	standIn := others.next()
	if standIn != nil && !others.isBetter(standIn, e) {
		standIn = nil
	}
	e.compared.Store(&comparison{at: time.Now(), standIn: standIn})
	return standIn
}

// isBetter reports whether other could save a write, while e is silent, knows no leader or has fallen behind.
// A status is only a replica's word. A false one can cost a second request, or the wait that this would have spared.
func (t *failover) isBetter(other, e *endpoint) bool {
	began := time.Now()
	theirs, err := other.status(standInWait)
	if err != nil {
		t.fail(other, err)
		return false
	}
	if !theirs.Serving || theirs.Leader == "" || theirs.Problem != "" {
		return false
	}
	// Where all are slow, e gets longer in proportion.
	patience := max(firstWait, slowFactor*time.Since(began))
	own, err := e.status(patience)
	if err == nil && own.Leader != "" && own.Checkpoint.Less(theirs.Checkpoint) {
		time.Sleep(usualLag)
		own, err = e.status(patience)
	}
	if err != nil {
		_, answered := errors.AsType[*api.Error](err)
		return !answered
	}
	return own.Leader == "" || own.Checkpoint.Less(theirs.Checkpoint)
}

func (e *endpoint) status(patience time.Duration) (status api.Status, err error) {
	err = e.exchange(e.reads, api.PathStatus, nil, time.Now().Add(patience), func(body []byte) error {
		return decodeReply(body, &status)
	})
	return status, err
}
