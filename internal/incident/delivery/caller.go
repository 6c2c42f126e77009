package delivery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/sig"
)

// A dialer opens an authenticated connection to a replica, which may be one of many.
type dialer func(ctx context.Context, to peer.Member, isOfMany bool) (net.Conn, error)

func asKey(key *sig.PrivateKey) dialer {
	var mu sync.Mutex
	clients := map[peer.Member]*peer.Client{} // each costs a signature, and a key may be slow to give one
	clientOf := func(to peer.Member) (client *peer.Client, err error) {
		mu.Lock()
		defer mu.Unlock()
		if clients[to] == nil {
			clients[to], err = peer.NewClient(key, to)
		}
		return clients[to], err
	}
	return func(ctx context.Context, to peer.Member, isOfMany bool) (net.Conn, error) {
		client, err := clientOf(to)
		switch {
		case err != nil:
			return nil, err
		case isOfMany:
			return client.DialToSend(ctx)
		}
		return client.Dial(ctx)
	}
}

// A caller calls replicas, as the holder of the new log key.
type caller struct {
	dial  dialer
	mu    sync.Mutex
	links map[peer.Member]*link
}

// A link is the connections to one replica. They share a way that may be narrow, so
// one of them can be still for long. The replica is alive while any of them moves.
type link struct {
	client *http.Client
	moved  atomic.Pointer[time.Time]
}

func (l *link) move()                   { l.moved.Store(new(time.Now())) }
func (l *link) stillFor() time.Duration { return time.Since(*l.moved.Load()) }

func (c *caller) linkTo(to peer.Member) *link {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l := c.links[to]; l != nil {
		return l
	}
	if c.links == nil {
		c.links = map[peer.Member]*link{}
	}
	l := new(link)
	l.moved.Store(new(time.Time))
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		for {
			began := time.Now()
			conn, err := c.dial(ctx, to, true)
			// A full link drops the packets that open a connection, too.
			if timeout, ok := errors.AsType[net.Error](err); !ok || !timeout.Timeout() || ctx.Err() != nil || l.stillFor() >= time.Since(began) {
				return conn, err
			}
		}
	}
	l.client, c.links[to] = direct.New(direct.Options{DialTLS: dial, IdlePerHost: piecesAtOnce}), l
	return l
}

// hangUp drops the connections to a replica that are not in use.
func (c *caller) hangUp(to peer.Member) { c.linkTo(to).client.CloseIdleConnections() }

// close is hangUp for all.
func (c *caller) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.links {
		l.client.CloseIdleConnections()
	}
}

// A call is a request to a replica.
type call struct {
	path  string
	query url.Values
	body  io.Reader
	// patience is how long nothing may move on the link.
	patience time.Duration
	// moved, if set, is told of the call's progress.
	moved func()
}

var errStalled = errors.New("it has stopped answering")

func urlOf(to peer.Member, path string, query url.Values) string {
	return "https://" + to.Addr + path + "?" + query.Encode()
}

// post makes a call, and returns the reply.
func (c *caller) post(ctx context.Context, to peer.Member, made call) (string, error) {
	l := c.linkTo(to)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for wait := made.patience; wait > 0 && sleep.For(ctx, wait); {
			wait = made.patience - l.stillFor()
		}
		cancel(errStalled)
	}()
	moved := func() {
		if l.move(); made.moved != nil {
			made.moved()
		}
	}
	// That the body is read shows only that a buffer had room. The replica says when bytes arrive.
	pulses := &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		moved()
		return nil
	}}
	req, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, pulses), http.MethodPost, urlOf(to, made.path, made.query), made.body)
	if err != nil {
		return "", err
	}
	req.Header.Set(pulseHeader, "1")
	if req.Body != nil && req.Body != http.NoBody {
		req.Body = movingBody{req.Body, moved}
	}
	resp, err := l.client.Do(req)
	if err != nil {
		return "", errors.Unwrap(err) // the address, with its query, would only clutter the message
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(movingBody{resp.Body, moved}, longestList))
	if resp.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s: %.1000s", resp.Status, bytes.TrimSpace(reply))
	}
	return string(reply), err
}

// A movingBody tells of each read.
type movingBody struct {
	io.ReadCloser
	moved func()
}

func (b movingBody) Read(p []byte) (int, error) {
	b.moved()
	return b.ReadCloser.Read(p)
}

// each calls f for all the replicas at once.
func each[R any](replicas []R, f func(R) error) []error {
	errs := make([]error, len(replicas))
	var calls sync.WaitGroup
	for i, m := range replicas {
		calls.Go(func() { errs[i] = f(m) })
	}
	calls.Wait()
	return errs
}
