package irr

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/whois"
	"meridian.example/cadastre/internal/registry/feeds"
	"meridian.example/cadastre/internal/registry/rpsl"
)

// Dialect answers for a registry on its WHOIS port, as IRRd does. Current returns nil while there is nothing to answer from.
// Withheld is told why a query got no reply.
func Dialect(registry string, current func() *feeds.Feed, withheld func(error)) whois.Dialect {
	source := strings.ToUpper(rpsl.RegistryName(registry))
	// One filter can take a query for each AS number, so a rate would cut it short. Half the cores are left for the rest.
	cores := semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2)))
	// The address's own turn comes first, so that its flood waits for itself and not ahead of others.
	// A query waits for as long as its client does, since bgpq4 never asks again.
	inTurn := func(c net.Conn, in *bufio.Reader, s *session, query string) (reply string, answered bool) {
		hadTurn := false
		work := func() (err error) {
			hadTurn = true
			if feed := current(); feed != nil {
				reply, err = s.answer(feed.Index, query)
				answered = err == nil
			}
			return err
		}
		for {
			err := server.OnCore(c, func() error { return server.InTurn(c, cores, work) })
			if hadTurn && err != nil {
				withheld(err)
			}
			if hadTurn || hasEnded(c, in) {
				return reply, answered
			}
		}
	}
	return func(c net.Conn, in *bufio.Reader, limits server.Limits) {
		s := &session{source: source}
		for stays := false; ; {
			_ = c.SetReadDeadline(time.Now().Add(limits.Idle)) // if the connection is closed, the read says so
			line, err := in.ReadSlice('\n')
			query, feed := strings.TrimSpace(string(line)), current()
			switch {
			case errors.Is(err, bufio.ErrBufferFull):
				withheld(fmt.Errorf("the query that begins %.40q is too long: the limit is %d bytes", line, in.Size()))
				return
			case err != nil, query == "!q":
				return
			case feed == nil: // after an error reply bgpq4 would print an empty filter
				return
			case query == "!!":
				stays = true
			case query == "":
			default:
				reply, answered := inTurn(c, in, s, query)
				if !answered || !send(c, reply, limits) || !stays {
					return
				}
			}
		}
	}
}

// hasEnded reports whether c is closed here or broken, as far as in can read ahead. A client that has only stopped sending may still read.
func hasEnded(c net.Conn, in *bufio.Reader) bool {
	if c.SetReadDeadline(time.Now().Add(100*time.Millisecond)) != nil {
		return true
	}
	_, err := in.Peek(in.Size())
	return err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, os.ErrDeadlineExceeded)
}

func send(c net.Conn, text string, limits server.Limits) (sent bool) {
	reply := server.NewReply()
	defer reply.Close()
	if reply.Bytes = append(reply.Bytes, text...); reply.Hold(c) != nil {
		return false
	}
	_ = c.SetWriteDeadline(time.Now().Add(limits.Transfer))
	_, err := c.Write(reply.Bytes)
	return err == nil
}
