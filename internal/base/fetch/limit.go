package fetch

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"
)

// tick is how often a limit looks at the link.
const tick = 250 * time.Millisecond

// A Limit says how long some work on a route may take.
type Limit struct {
	// Usual holds while the link has room, or the source trickles.
	Usual time.Duration
	// Alone is how long the work may have the whole of a full link. Work that has a tenth
	// of the open requests may so take ten times as long. It is at least Usual.
	Alone time.Duration
	// Cause is that of the context when the time is up. The default is context.DeadlineExceeded.
	Cause error
}

// A work is the requests that are made under one limit. Limits may be nested.
type work struct {
	outer    *work
	requests int // those that are open, under the link's lock
}

type workKey struct{}

func workOf(ctx context.Context) *work {
	w, _ := ctx.Value(workKey{}).(*work)
	return w
}

// Within returns a context for requests on r, which ends once they have used up a limit.
func (r *Route) Within(ctx context.Context, limit Limit) (context.Context, context.CancelFunc) {
	if r == nil {
		return context.WithTimeoutCause(ctx, limit.Usual, limit.Cause)
	}
	if limit.Cause == nil {
		limit.Cause = context.DeadlineExceeded
	}
	w := &work{outer: workOf(ctx)}
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, workKey{}, w))
	go func() {
		ticks := time.NewTicker(tick)
		defer ticks.Stop()
		// Ticks are counted, and not the time between them, so a process that stood still blames nobody.
		for left := limit.Usual; left > 0; left -= r.charge(w, limit) {
			select {
			case <-ticks.C:
			case <-ctx.Done():
				return
			}
		}
		cancel(limit.Cause)
	}()
	return ctx, func() { cancel(nil) }
}

// charge returns how much of the usual limit the last tick has cost w.
func (r *Route) charge(w *work, limit Limit) time.Duration {
	r.link.mu.Lock()
	defer r.link.mu.Unlock()
	if !r.waitsForLink(time.Now()) {
		return tick
	}
	share := float64(max(1, w.requests)) / float64(max(1, r.link.requests))
	return time.Duration(float64(tick) * share * float64(limit.Usual) / float64(max(limit.Usual, limit.Alone)))
}

// RoundTrip implements http.RoundTripper.
func (r *Route) RoundTrip(req *http.Request) (*http.Response, error) {
	count := func(n int) {
		r.link.mu.Lock()
		defer r.link.mu.Unlock()
		r.link.requests += n
		r.requests += n
		for w := workOf(req.Context()); w != nil; w = w.outer {
			w.requests += n
		}
	}
	count(1)
	resp, err := r.next.RoundTrip(req)
	if err != nil {
		count(-1)
		return nil, err
	}
	resp.Body = &measuredBody{resp.Body, r, sync.OnceFunc(func() { count(-1) })}
	return resp, nil
}

type measuredBody struct {
	io.ReadCloser
	route *Route
	end   func()
}

func (b *measuredBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.route.arrived(n)
	return n, err
}

func (b *measuredBody) Close() error {
	b.end()
	return b.ReadCloser.Close()
}
