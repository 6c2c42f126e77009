package worker

import (
	"context"
	"crypto/tls"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
)

// wideWindow is the receive buffer of a connection between machines. Linux starts with
// little, and adds to it once a round trip. A shuffle keeps queues full and round trips
// long, so one new connection could hold up every shard for seconds.
const wideWindow = 4 << 20

// mayWiden is false where the system would give less, which is worse than its own tuning.
var mayWiden = sync.OnceValue(func() bool {
	text, _ := os.ReadFile("/proc/sys/net/core/rmem_max") // absent on other systems
	most, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return most >= wideWindow
})

func widen(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	if tcp, ok := conn.(*net.TCPConn); ok && mayWiden() {
		_ = tcp.SetReadBuffer(wideWindow) // it only costs time to go without
	}
}

type dialFunc func(context.Context) (net.Conn, error)

func (dial dialFunc) widely(ctx context.Context, _, _ string) (net.Conn, error) {
	conn, err := dial(ctx)
	widen(conn)
	return conn, err
}
