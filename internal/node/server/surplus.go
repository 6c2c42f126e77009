package server

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"meridian.example/cadastre/api"
)

// A connection that is only closed leaves its sender in doubt whether a change was taken. So in plain
// HTTP, one past the limit is answered first. TLS needs no answer, since nothing is sent before the handshake.

// surplusLasts is how long such a connection is kept, so that closing it does not reset the answer away.
const surplusLasts = 2 * time.Second

var surplusReply = func() []byte {
	body, _ := json.Marshal(failure(api.CodeBusy, "this replica, or your address at it, has too many connections; close some, or use another replica")) // two strings always encode
	const status = http.StatusTooManyRequests
	return fmt.Appendf(nil, "HTTP/1.1 %d %s\r\nContent-Type: %s\r\nContent-Length: %d\r\nCache-Control: no-store\r\nAccess-Control-Allow-Origin: *\r\nConnection: close\r\n\r\n%s",
		status, http.StatusText(status), typeJSON, len(body), body)
}()

// A surplus holds a place for each connection that is being answered.
type surplus chan struct{}

// newSurplus takes its descriptors from those that the limit on connections leaves spare.
func newSurplus(connections int) surplus { return make(surplus, max(16, connections/8)) }

// refuse answers c with "busy", and closes it. It does not wait.
func (s surplus) refuse(c net.Conn) {
	// Any failure below means that the sender has gone, or is too slow to be told.
	select {
	case s <- struct{}{}:
	default:
		_, _ = c.Write(surplusReply) // a new connection's buffer has room
		_ = c.Close()
		return
	}
	go func() {
		defer func() { <-s }()
		defer c.Close()
		_ = c.SetReadDeadline(time.Now().Add(surplusLasts))
		_, _ = c.Read(make([]byte, 1)) // some clients discard an answer that comes before their request
		_, _ = c.Write(surplusReply)
		_, _ = io.CopyN(io.Discard, c, api.MaxRequest)
	}()
}
