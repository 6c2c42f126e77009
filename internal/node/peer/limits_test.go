package peer

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/sig"
)

// A pipeListener accepts the far ends of pipes, so that a fake clock can run.
type pipeListener struct {
	conns  chan net.Conn
	closed sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if c, open := <-l.conns; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error { l.closed.Do(func() { close(l.conns) }); return nil }
func (*pipeListener) Addr() net.Addr { return new(net.TCPAddr) }

// A pacedBody gives so many bytes each second, until it ends.
type pacedBody struct {
	rate int
	end  time.Time
}

func (b pacedBody) Read(p []byte) (int, error) {
	if time.Now().After(b.end) {
		return 0, io.EOF
	}
	n := min(len(p), b.rate)
	time.Sleep(time.Duration(n) * time.Second / time.Duration(b.rate))
	return n, nil
}

func TestAPrivatePortEndsATrickleButNotASlowLink(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		for rate, taken := range map[int]bool{1: false, 20 << 10: true} {
			synctest.Test(t, func(t *testing.T) {
				key := sig.GenerateKey()
				g, err := NewGroup(key, []Member{{Key: key.Public()}}, nil)
				if err != nil {
					t.Fatal(err)
				}
				l, read := &pipeListener{conns: make(chan net.Conn)}, make(chan error, 1)
				go g.Serve(t.Context(), l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { //nolint:errcheck // it ends with the test
					_, err := io.Copy(io.Discard, r.Body)
					read <- err
				}), slog.New(slog.DiscardHandler))
				near, far := net.Pipe()
				client := &http.Client{Transport: &http.Transport{
					ForceAttemptHTTP2: http2,
					TLSClientConfig:   pinned(g.cert, func(*tls.ConnectionState) bool { return true }),
					DialContext: func(context.Context, string, string) (net.Conn, error) {
						l.conns <- far
						return near, nil
					},
				}}
				began := time.Now()
				go func() {
					if resp, err := client.Post("https://replica.invalid/", "", pacedBody{rate, began.Add(3 * time.Minute)}); err == nil {
						_ = resp.Body.Close()
					}
				}()
				if err := <-read; (err == nil) != taken {
					t.Errorf("HTTP/2 %t, %d bytes a second: got %v after %v", http2, rate, err, time.Since(began))
				}
				_ = near.Close()
				time.Sleep(time.Minute) // for both ends to notice
			})
		}
	}
}
