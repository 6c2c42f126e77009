package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"meridian.example/cadastre/api"
)

// A frozen replica passes on what it was sent when it wakes, and by then the rules may allow
// the change. So once it has a change, no other replica's refusal can settle that change. The
// cure is not to send it: the client first probes a replica that it has not heard from lately.
// A URL that drops every request, or a proxy with no replica behind it, would leave the same doubt.

// heardLasts is how long a replica counts as awake. A busy client hears from each more often, and never probes.
const heardLasts = time.Second

var errSilent = errors.New("another replica answered first")

// firstAwake returns e, unless its probe fails or is slow and another replica answers.
// It probes one more after each firstWait, or at once after a failure. If no replica has
// answered this call, the write may as well go to e. Otherwise it returns nil, as when ctx ends.
func (t *failover) firstAwake(ctx context.Context, e *endpoint) *endpoint {
	replicas := *t.client.replicas.list.Load()
	isLast := len(t.failed)+1 >= len(replicas)
	if e.heard.since() < heardLasts || isLast && !t.turnedAway || len(replicas) == 1 {
		return e
	}
	type answer struct {
		from *endpoint
		err  error
	}
	answers, waiting := make(chan answer, len(replicas)+1), 0
	others := failover{client: t.client, began: t.began, failed: slices.Clone(t.failed)}
	why := errSilent
	for next := e; next != nil || waiting > 0; next = others.next() {
		wait := firstWait
		if next != nil {
			others.failed = append(others.failed, failure{replica: next})
			waiting++
			go func(to *endpoint) { answers <- answer{to, (<-t.client.replicas.probe(to)).Err} }(next)
		}
		if isLast { // a far replica must not be taken for a frozen one
			wait = standInWait
		}
		select {
		case a := <-answers:
			waiting--
			switch {
			case a.err == nil && a.from != e:
				t.fail(e, why)
				return a.from
			case a.err == nil:
				return e
			case a.from == e:
				why = a.err
			}
		case <-ctx.Done():
			return nil
		case <-time.After(wait):
			if len(others.failed) >= len(replicas) {
				waiting = 0
			}
		}
	}
	if t.turnedAway {
		t.fail(e, why)
		return nil
	}
	return e
}

// forgetWhoIsAwake makes the next write probe first. In an outage a write goes
// to every replica in turn, so it would be sure to reach one that has just frozen.
func (rs *replicaSet) forgetWhoIsAwake() {
	for _, e := range *rs.list.Load() {
		e.heard.Store(0)
	}
}

// probe asks e for any answer, once for all the writes that are waiting. It leaves a connection open for one.
func (rs *replicaSet) probe(e *endpoint) <-chan singleflight.Result {
	return rs.probes.DoChan(e.URL, func() (any, error) {
		return nil, e.Exchange(e.Writes, api.PathHealth+"?"+api.HealthWrites, nil, time.Now().Add(writeAttempt), func(body []byte) error {
			e.noteHeard(string(body) == api.HealthStalled)
			return nil
		})
	})
}

func (e *endpoint) noteHeard(stalled bool) {
	e.stalled.Store(stalled) // first, for a write that skips its probe
	e.heard.setToNow()
}
