package client

import (
	"context"
	"errors"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/singleflight"

	"meridian.example/cadastre/api"
)

// A frozen replica passes on what it was sent when it wakes, and by then the rules may allow
// the change. So once it has a change, no other replica's refusal can settle that change. The
// cure is not to send it: the client first knocks at a replica that it has not heard from lately.

// heardLasts is how long a replica counts as awake. A busy client hears from each more often, and never knocks.
const heardLasts = time.Second

var errSilent = errors.New("another replica answered first")

// firstAwake returns e, unless it is silent and another replica answers before it.
// It knocks at one more after each firstWait. If none answers, the write may as well go to e.
// It returns nil if ctx ends first.
func (t *failover) firstAwake(ctx context.Context, e *endpoint) *endpoint {
	replicas := *t.client.replicas.Load()
	if time.Since(time.Unix(0, e.heard.Load())) < heardLasts || len(t.failed)+1 >= len(replicas) {
		return e
	}
	own := t.client.knock(e)
	awake := make(chan *endpoint, len(replicas))
	others := failover{client: t.client, began: t.began, failed: append([]failure{{replica: e}}, t.failed...)}
	for {
		select {
		case answer := <-own:
			if !errors.Is(answer.Err, fasthttp.ErrTimeout) { // a write learns of any other error quickly too
				return e
			}
		case other := <-awake:
			t.fail(e, errSilent)
			return other
		case <-ctx.Done():
			return nil
		case <-time.After(firstWait):
		}
		other := others.next()
		if other == nil {
			return e
		}
		others.failed = append(others.failed, failure{replica: other})
		go func() {
			if answer := <-t.client.knock(other); answer.Err == nil {
				awake <- other
			}
		}()
	}
}

// knock asks e for any answer, once for all the writes that are waiting. It leaves a connection open for one.
func (c *Client) knock(e *endpoint) <-chan singleflight.Result {
	return c.knocks.DoChan(e.url, func() (any, error) {
		err := e.exchange(e.writes, api.PathHealth, nil, time.Now().Add(writeAttempt), func([]byte) error { return nil })
		if err == nil {
			e.heard.Store(time.Now().UnixNano())
		}
		return nil, err
	})
}
