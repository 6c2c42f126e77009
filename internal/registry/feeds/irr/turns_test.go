package irr

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/registry/feeds"
)

// A readyListener accepts one connection, again and again.
type readyListener struct {
	net.Listener
	conn net.Conn
}

func (l readyListener) Accept() (net.Conn, error) { return l.conn, nil }

func TestAQueryWaitsForItsAddressWhileBothEndsStay(t *testing.T) {
	for leaver, longest := range map[string]time.Duration{"the server": time.Second, "the client": time.Minute, "nobody": time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			s := server.New(nil, server.Config{Limits: server.Limits{CoresPerAddress: 1}})
			near, far := net.Pipe()
			c, _ := s.Limit(readyListener{conn: far}).Accept()
			go fmt.Fprintln(near, "!v")
			replied := make(chan []byte)
			go func() { reply, _ := io.ReadAll(near); replied <- reply }()
			if end := map[string]net.Conn{"the server": c, "the client": near}[leaver]; end != nil {
				time.AfterFunc(time.Second, func() { _ = end.Close() })
			}
			go func() { _ = server.OnCore(c, func() error { time.Sleep(time.Hour); return nil }) }() // the address's one turn
			synctest.Wait()
			began := time.Now()
			Dialect("T", func() *feeds.Feed { return new(feeds.Feed) }, func(err error) { t.Error(err) })(c, bufio.NewReader(c), s.Limits())
			_ = c.Close()
			reply, took, stays := <-replied, time.Since(began), leaver == "nobody"
			if (len(reply) > 0) != stays || took > longest || stays && took < longest {
				t.Errorf("%s leaves: got %q after %v", leaver, reply, took)
			}
			time.Sleep(2 * time.Hour)
		})
	}
}

// A halfClosed is the server's end of a connection whose client has sent all that it will, as `nc -N` does.
type halfClosed struct {
	net.Conn
	sent io.Reader
}

func (c halfClosed) Read(b []byte) (int, error) { return c.sent.Read(b) }

func TestAQueryThatMissesATurnIsAnsweredOnAHalfClosedConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := server.New(nil, server.Config{Limits: server.Limits{CoresPerAddress: 1}})
		near, far := net.Pipe()
		c, _ := s.Limit(readyListener{conn: halfClosed{far, strings.NewReader("!v\n")}}).Accept()
		go func() { _ = server.OnCore(c, func() error { time.Sleep(time.Minute); return nil }) }() // the address's one turn
		synctest.Wait()
		go func() {
			defer c.Close()
			Dialect("T", func() *feeds.Feed { return new(feeds.Feed) }, func(err error) { t.Error(err) })(c, bufio.NewReader(c), s.Limits())
		}()
		if reply, _ := io.ReadAll(near); len(reply) == 0 {
			t.Error("there is no reply")
		}
		time.Sleep(time.Hour)
	})
}
