package witness

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"
)

const (
	// maxConnectionsPerHost leaves room for a thousand witnesses behind one address.
	maxConnectionsPerHost = 2048
	// MaxLongCalls leaves a host half of those, since behind a proxy the leader is the same host as every stranger.
	MaxLongCalls = maxConnectionsPerHost / 2
	// MaxProxiedCalls is the part of those that one caller behind a proxy may have. Many members can share its address.
	MaxProxiedCalls = MaxLongCalls / 8
)

// ServeHTTP runs an HTTP server with limits on time, headers and connections, and
// lets open requests finish when ctx ends.
func ServeHTTP(ctx context.Context, listener net.Listener, handler http.Handler, log *slog.Logger) error {
	server := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: 5 * time.Second,
		ReadTimeout:       time.Minute,
		WriteTimeout:      70 * time.Second,
		IdleTimeout:       time.Minute,
		MaxHeaderBytes:    8 << 10,
		ConnState:         new(hostCounts).track,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), 500*time.Millisecond)
	defer cancel()
	if server.Shutdown(grace) != nil {
		return server.Close()
	}
	return nil
}

// hostOf names the sender at a socket address. One that has IPv6 has a whole /64.
func hostOf(socket string) string {
	at, err := netip.ParseAddrPort(socket)
	if err != nil {
		return socket
	}
	ip := at.Addr().Unmap()
	if ip.Is4() {
		return ip.String()
	}
	return netip.PrefixFrom(ip, 64).Masked().String()
}

type hostCounts struct {
	mu   sync.Mutex
	open map[string]int
}

// add returns the new count of the host at a socket address.
func (h *hostCounts) add(socket string, n int) int {
	host := hostOf(socket)
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.open == nil {
		h.open = map[string]int{}
	}
	if h.open[host] += n; h.open[host] == 0 {
		delete(h.open, host)
	}
	return h.open[host]
}

func (h *hostCounts) track(conn net.Conn, state http.ConnState) {
	switch {
	case state == http.StateClosed || state == http.StateHijacked:
		h.add(conn.RemoteAddr().String(), -1)
	case state == http.StateNew && h.add(conn.RemoteAddr().String(), 1) > maxConnectionsPerHost:
		_ = conn.Close()
	}
}

// LongCalls counts the calls that anyone can keep open for minutes. The zero value is ready.
type LongCalls struct{ hosts, callers hostCounts }

// Admit counts a call until done is called. It refuses one whose host has MaxLongCalls open, or for whose caller a proxy has MaxProxiedCalls.
func (l *LongCalls) Admit(w http.ResponseWriter, r *http.Request, caller netip.Addr) (done func(), _ error) {
	from, most := netip.AddrPortFrom(caller, 0).String(), MaxLongCalls
	if hostOf(from) != hostOf(r.RemoteAddr) {
		most = MaxProxiedCalls
	}
	done = func() { l.hosts.add(r.RemoteAddr, -1); l.callers.add(from, -1) }
	if ofHost, ofCaller := l.hosts.add(r.RemoteAddr, 1), l.callers.add(from, 1); ofHost > MaxLongCalls || ofCaller > most {
		done()
		w.Header().Set("Connection", "close") // or it would keep one all the same
		return nil, errNoTurn
	}
	return done, nil
}
