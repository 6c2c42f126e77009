//go:build !js

package direct

import (
	"bufio"
	"context"
	"errors"
	"hash/maphash"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
)

const (
	// longestBreak is how long a request that has no deadline of its own is tried again.
	longestBreak = time.Minute
	breakPause   = 250 * time.Millisecond
)

// hostsHeard has the hosts that have replied. Any other is not waited for, since it may be mistyped or long gone.
type hostsHeard struct{ sync.Map }

type hostsKey struct{}

// ThroughBreaks returns a context for a long reading that has no other copy to turn to, and would have to start again.
// Its requests must change nothing. If the link to a host breaks they are made again, and a reply to a GET goes on where it broke off.
func ThroughBreaks(ctx context.Context) context.Context {
	return context.WithValue(ctx, hostsKey{}, new(hostsHeard))
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(req *http.Request) (*http.Response, error) {
	heard, outlasts := req.Context().Value(hostsKey{}).(*hostsHeard)
	if !outlasts || req.Body != nil && req.GetBody == nil {
		return t.tryOnce(req)
	}
	resp, err := t.tryOnce(req)
	if _, wasHeard := heard.Load(req.URL.Host); err != nil && wasHeard {
		resp, err = t.tryAfter(err, req, time.Now().Add(longestBreak))
	}
	if err != nil {
		return nil, err
	}
	if heard.Store(req.URL.Host, true); req.Method == http.MethodGet && resp.StatusCode == http.StatusOK {
		resp.Body = &lastingBody{ReadCloser: resp.Body, transport: t, req: req}
	}
	return resp, nil
}

// tryAfter makes a request that has failed again and again, for as long as that is the link's fault.
func (t *Transport) tryAfter(err error, req *http.Request, until time.Time) (resp *http.Response, _ error) {
	for isBreak(err) && time.Now().Before(until) && sleep.For(req.Context(), breakPause) {
		again := req.Clone(req.Context())
		if req.GetBody != nil {
			if again.Body, err = req.GetBody(); err != nil {
				return nil, err
			}
		}
		resp, err = t.tryOnce(again)
	}
	return resp, err
}

func isBreak(err error) bool {
	_, isOfSocket := errors.AsType[*net.OpError](err)
	return isOfSocket || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// A lastingBody asks again if it breaks off, and goes on if the new reply begins as the old one did.
type lastingBody struct {
	io.ReadCloser
	transport *Transport
	req       *http.Request
	// read counts the bytes that it has given, and sum hashes them.
	read int64
	sum  maphash.Hash
}

func (b *lastingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.read += int64(n)
	_, _ = b.sum.Write(p[:n]) // never fails
	if err == nil || errors.Is(err, io.EOF) || !b.reopen(err) {
		return n, err
	}
	return n, nil
}

// reopen reports whether a new reply has come further than the last. A server that always stops at one byte is failing.
func (b *lastingBody) reopen(broken error) bool {
	resp, err := b.transport.tryAfter(broken, b.req, time.Now().Add(longestBreak))
	if err != nil {
		return false
	}
	var again maphash.Hash
	again.SetSeed(b.sum.Seed())
	rest := bufio.NewReader(resp.Body)
	if _, err = io.CopyN(&again, rest, b.read); err == nil {
		_, err = rest.Peek(1)
	}
	if err != nil && !errors.Is(err, io.EOF) || resp.StatusCode != http.StatusOK || again.Sum64() != b.sum.Sum64() {
		_ = resp.Body.Close() // It is of no use.
		return false
	}
	_ = b.Close() // It has failed already.
	b.ReadCloser = struct {
		io.Reader
		io.Closer
	}{rest, resp.Body}
	return true
}
