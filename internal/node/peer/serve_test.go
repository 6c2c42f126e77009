package peer_test

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/sig"
)

// A tardyListener counts its open connections, which are slow to close.
type tardyListener struct {
	net.Listener
	open atomic.Int32
}

func (l *tardyListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.open.Add(1)
	return tardyConn{c, l}, nil
}

type tardyConn struct {
	net.Conn
	of *tardyListener
}

func (c tardyConn) Close() error {
	time.Sleep(50 * time.Millisecond)
	c.of.open.Add(-1)
	return c.Conn.Close()
}

func TestAServerThatHasReturnedHasNoConnectionLeft(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l, key := &tardyListener{Listener: socket}, sig.GenerateKey()
	client, err := peer.NewClient(sig.GenerateKey(), peer.Member{Key: key.Public(), Addr: l.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	ctx, stop := context.WithCancel(t.Context())
	called := make(chan error, 1)
	go func() {
		defer stop()
		_, err := client.Call(t.Context(), "/", nil)
		called <- err
	}()
	answer := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	err = peer.Serve(ctx, l, key, func(sig.PublicKey) bool { return true }, answer, slog.New(slog.DiscardHandler))
	if open, failed := l.open.Load(), <-called; err != nil || failed != nil || open > 0 {
		t.Errorf("it returns %v with %d connections open, after a call that gave %v", err, open, failed)
	}
}
