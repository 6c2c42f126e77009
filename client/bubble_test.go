package client_test

import (
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/client/internal/transport"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
)

// A bubble is a registry whose clients and proxies run on a simulated clock, so that a test of their timers races nothing.
type bubble struct {
	*servertest.Registry
	url string
	web *http.Client
}

// inBubble runs a test with the registry and the change of aliceWrites.
func inBubble(t *testing.T, test func(*testing.T, *bubble, *client.Change)) {
	r, change := aliceWrites(t)
	url, began := r.URL(), time.Now()
	r.Clock = func() time.Time { return began } // or on a slow machine it would run ahead of the bubble's
	testenv.Bubble(t, func(t *testing.T, web *http.Client) { test(t, &bubble{r, url, web}, change) })
}

// proxy is like the function, but runs in the bubble.
func (b *bubble) proxy(t *testing.T, edit script) string {
	return servePipes(t, editing(b.web, b.url, edit))
}

// servePipes returns a URL that clients reach through pipes, since a wait at a socket would stop a bubble's clock.
// With no handler, it refuses connections.
func servePipes(t *testing.T, h http.Handler) string {
	address := fmt.Sprintf("pipe-%d.invalid:80", pipesMade.Add(1))
	l := &pipeListener{accepted: make(chan net.Conn), closed: make(chan struct{})}
	pipes.Store(address, l)
	if h == nil {
		close(l.closed)
		return "http://" + address
	}
	server := &http.Server{Handler: h}
	go server.Serve(l) //nolint:errcheck // it ends with the test
	t.Cleanup(func() { _ = server.Close() })
	return "http://" + address
}

var (
	pipes     sync.Map // of *pipeListener, by address
	pipesMade atomic.Int32
)

func init() {
	transport.DialNetwork = func(network, address string, timeout time.Duration) (net.Conn, error) {
		if l, ok := pipes.Load(address); ok {
			return l.(*pipeListener).dial()
		}
		return net.DialTimeout(network, address, timeout)
	}
}

type pipeListener struct {
	accepted chan net.Conn
	closed   chan struct{}
}

func (l *pipeListener) dial() (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case l.accepted <- far:
		return localPipe{near}, nil
	case <-l.closed:
		return nil, syscall.ECONNREFUSED
	}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error   { close(l.closed); return nil }
func (l *pipeListener) Addr() net.Addr { return new(net.TCPAddr) }

// A localPipe says that it stays on this machine, as it does, so that documents may cross it.
type localPipe struct{ net.Conn }

func (localPipe) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }
