package irr

import (
	"bufio"
	"net"
	"runtime"
	"strings"
	"time"

	"meridian.example/cadastre/internal/feeds"
	"meridian.example/cadastre/internal/rpsl"
	"meridian.example/cadastre/internal/server"
	"meridian.example/cadastre/internal/server/whois"
)

// Dialect answers for a registry on its WHOIS port, as IRRd does. Current returns nil while there is nothing to answer from.
// Withheld is told why a query for a set got no reply.
func Dialect(registry string, current func() *feeds.Feed, withheld func(error)) whois.Dialect {
	source := strings.ToUpper(rpsl.RegistryName(registry))
	// One filter can take a query for each AS number, so a rate would cut it short. Half the cores are left for the rest.
	cores := make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))
	inTurn := func(feed *feeds.Feed, query string) (string, error) {
		cores <- struct{}{}
		defer func() { <-cores }()
		return answer(feed.Index, source, query)
	}
	return func(c net.Conn, in *bufio.Reader, limits server.Limits) {
		for stays := false; ; {
			_ = c.SetReadDeadline(time.Now().Add(limits.Idle)) // if the connection is closed, the read says so
			line, err := in.ReadSlice('\n')
			query, feed := strings.TrimSpace(string(line)), current()
			switch {
			case err != nil, query == "!q":
				return
			case feed == nil: // after an error reply bgpq4 would print an empty filter
				return
			case query == "!!":
				stays = true
			case query == "":
			default:
				reply, err := inTurn(feed, query)
				if err != nil {
					withheld(err)
				}
				if err != nil || !send(c, reply, limits) || !stays {
					return
				}
			}
		}
	}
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
