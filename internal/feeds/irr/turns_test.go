package irr

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/feeds"
	"meridian.example/cadastre/internal/server"
)

// A readyListener accepts one connection, again and again.
type readyListener struct {
	net.Listener
	conn net.Conn
}

func (l readyListener) Accept() (net.Conn, error) { return l.conn, nil }

func TestAQueryWaitsForItsAddressButNotForEver(t *testing.T) {
	for _, stopping := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := server.New(nil, server.Config{Limits: server.Limits{CoresPerAddress: 1}})
			near, far := net.Pipe()
			c, _ := s.Limit(readyListener{conn: far}).Accept()
			go fmt.Fprintln(near, "!v")
			replied := make(chan []byte)
			go func() { reply, _ := io.ReadAll(near); replied <- reply }()
			longest := time.Minute
			if stopping {
				longest = time.Second
				time.AfterFunc(longest, func() { _ = c.Close() })
			}
			began := time.Now()
			_ = server.OnCore(c, func() error { // The address's one turn is in use throughout.
				Dialect("T", func() *feeds.Feed { return new(feeds.Feed) }, func(err error) { t.Error(err) })(c, bufio.NewReader(c), s.Limits())
				return c.Close()
			})
			if reply := <-replied; len(reply) > 0 || time.Since(began) > longest {
				t.Errorf("stopping %t: got %q after %v", stopping, reply, time.Since(began))
			}
		})
	}
}
