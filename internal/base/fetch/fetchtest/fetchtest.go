// Package fetchtest is a narrow link for tests on a fake clock.
package fetchtest

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"

	"golang.org/x/time/rate"
)

const packet = 1500

// A Link carries the replies of all its clients, at one rate between them.
type Link struct {
	pace *rate.Limiter
	// Bytes counts what it has carried.
	Bytes atomic.Int64
	// Spares, if set, picks the requests that are answered at once. A fake clock stands still
	// while anyone waits for a mutex, so a request that is made under one must take no time.
	Spares func(*http.Request) bool
}

// New returns a link of so many bytes a second.
func New(bytesPerSecond int) *Link {
	return &Link{pace: rate.NewLimiter(rate.Limit(bytesPerSecond), packet)}
}

// Client returns a client that has server answer each request, over l.
func (l *Link) Client(server http.Handler) *http.Client {
	return &http.Client{Transport: transport{l, server}}
}

type transport struct {
	link   *Link
	server http.Handler
}

func (t transport) RoundTrip(req *http.Request) (*http.Response, error) {
	reply := httptest.NewRecorder()
	t.server.ServeHTTP(reply, req)
	resp := reply.Result()
	resp.Request = req
	if t.link.Spares != nil && t.link.Spares(req) {
		return resp, nil
	}
	resp.Body = &pacedBody{resp.Body, req.Context(), t.link}
	return resp, nil
}

type pacedBody struct {
	io.ReadCloser
	ctx  context.Context
	link *Link
}

func (b *pacedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), packet)])
	if b.link.pace.WaitN(b.ctx, n) != nil {
		<-b.ctx.Done() // WaitN fails early if it foresees the deadline
		return 0, context.Cause(b.ctx)
	}
	b.link.Bytes.Add(int64(n))
	return n, err
}
