//go:build !js

package direct

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"
)

// Over HTTP/1, package net/http pools a connection before it hands over a reply that has no body.
// If the request is cancelled just then, it closes a connection that another request may have taken,
// and that one fails with the cause of the first. So net/http hears of no cancellation while a header arrives.

// A phase is how far a request has come.
type phase int

const (
	awaitingReply phase = iota
	readingHeader
	pooled
	handedOver
)

// An exchange passes a request's cancellation on, in the way that is safe in its phase.
type exchange struct {
	cancel   context.CancelCauseFunc // of the context that net/http sees
	returned chan struct{}

	mu        sync.Mutex
	conn      net.Conn
	phase     phase
	cancelled bool
}

// roundTripAlone is next.RoundTrip over HTTP/1, for a request whose cancellation must fail no other.
func roundTripAlone(next http.RoundTripper, req *http.Request) (*http.Response, error) {
	ctx := req.Context()
	if ctx.Done() == nil || ctx.Err() != nil { // It is never cancelled, or gets no connection.
		return next.RoundTrip(req)
	}
	shielded, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	e := &exchange{cancel: cancel, returned: make(chan struct{})}
	stop := context.AfterFunc(ctx, func() { e.abort(context.Cause(ctx)) })
	trace := &httptrace.ClientTrace{GotConn: e.gotConn, GotFirstResponseByte: e.beginHeader, PutIdleConn: e.giveUpConn}
	resp, err := next.RoundTrip(req.WithContext(httptrace.WithClientTrace(shielded, trace)))
	if e.handOver() {
		cancel(context.Cause(ctx))
		if err == nil {
			_ = resp.Body.Close() // Nobody wants it.
		}
		return nil, context.Cause(ctx)
	}
	if err != nil || resp.Body == http.NoBody {
		stop()
		return resp, err
	}
	resp.Body = &watchedBody{resp.Body, stop}
	return resp, nil
}

func (e *exchange) abort(cause error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.cancelled = true
	switch e.phase {
	case awaitingReply, handedOver:
		e.cancel(cause)
	case readingHeader: // Unlike a cancellation, a deadline can be taken back.
		_ = e.conn.SetReadDeadline(time.Unix(1, 0)) // It fails only once closed.
	case pooled: // The reply is whole.
	}
}

func (e *exchange) gotConn(got httptrace.GotConnInfo) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.conn = got.Conn
}

// beginHeader holds back the reply to a request that is cancelled already, until net/http has closed its connection.
func (e *exchange) beginHeader() {
	e.mu.Lock()
	cancelled := e.cancelled
	e.phase = max(e.phase, readingHeader)
	e.mu.Unlock()
	if cancelled {
		<-e.returned
	}
}

// giveUpConn runs before the connection is read for the next request.
func (e *exchange) giveUpConn(error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.phase == readingHeader && e.cancelled {
		_ = e.conn.SetReadDeadline(time.Time{}) // It fails only once closed.
	}
	e.phase = max(e.phase, pooled)
}

// handOver reports whether the request was cancelled before its reply came back.
func (e *exchange) handOver() (cancelled bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.phase = handedOver
	close(e.returned)
	return e.cancelled
}

// A watchedBody stops watching its request's context once it is closed.
type watchedBody struct {
	io.ReadCloser
	stop func() bool
}

func (b *watchedBody) Close() error {
	defer b.stop()
	return b.ReadCloser.Close()
}
