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

// serveOnAPipe runs h at a private port, and returns a client with its end of the one connection.
func serveOnAPipe(t testing.TB, http2 bool, h http.HandlerFunc) (*http.Client, net.Conn) {
	key := sig.GenerateKey()
	g, err := NewGroup(key, []Member{{Key: key.Public()}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	l := &pipeListener{conns: make(chan net.Conn)}
	go g.Serve(t.Context(), l, h, slog.New(slog.DiscardHandler)) //nolint:errcheck // it ends with the test
	near, far := net.Pipe()
	return &http.Client{Transport: &http.Transport{
		ForceAttemptHTTP2: http2,
		TLSClientConfig:   pinned(g.cert, func(*tls.ConnectionState) bool { return true }),
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			l.conns <- far
			return near, nil
		},
	}}, near
}

func TestAPrivatePortEndsATrickleButNotASlowLink(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		for rate, taken := range map[int]bool{1: false, 20 << 10: true} {
			synctest.Test(t, func(t *testing.T) {
				read := make(chan error, 1)
				client, near := serveOnAPipe(t, http2, func(_ http.ResponseWriter, r *http.Request) {
					_, err := io.Copy(io.Discard, r.Body)
					read <- err
				})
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

func TestAPrivatePortEndsAnUnreadReplyButNotASlowOrQuietOne(t *testing.T) {
	const pieces, piece = 1024, 8<<10 - 1 // more than HTTP/2 takes unread
	for _, http2 := range []bool{false, true} {
		for _, reads := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				written := make(chan error, 1)
				client, near := serveOnAPipe(t, http2, func(w http.ResponseWriter, _ *http.Request) {
					err := http.NewResponseController(w).Flush()
					time.Sleep(2 * replyPatience)
					// Small pieces leave no record for package coalesce to hold, whose lock would stop the fake clock.
					for n := 0; n < pieces && err == nil; n++ {
						_, err = w.Write(make([]byte, piece))
					}
					written <- err
				})
				resp, err := client.Get("https://replica.invalid/")
				if err != nil {
					t.Fatal(err)
				}
				for reads && err == nil {
					time.Sleep(5 * time.Second)
					_, err = io.CopyN(io.Discard, resp.Body, piece)
				}
				select {
				case err := <-written:
					if (err == nil) != reads {
						t.Errorf("HTTP/2 %t, read %t: got %v", http2, reads, err)
					}
				case <-time.After(4 * replyPatience):
					t.Errorf("HTTP/2 %t, read %t: the handler still waits", http2, reads)
				}
				_, _ = near.Close(), resp.Body.Close()
				time.Sleep(time.Minute) // for both ends to notice
			})
		}
	}
}

func BenchmarkSmallCall(b *testing.B) {
	client, near := serveOnAPipe(b, true, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "an answer") })
	defer near.Close()
	for b.Loop() {
		resp, err := client.Get("https://replica.invalid/")
		if err != nil {
			b.Fatal(err)
		}
		_, _ = io.Copy(io.Discard, resp.Body)
		_ = resp.Body.Close()
	}
}
