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

// maxConnectionsPerHost leaves room for a thousand witnesses behind one address.
const maxConnectionsPerHost = 2048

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
		ConnState:         (&hostCounts{open: map[string]int{}}).track,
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

func (h *hostCounts) track(conn net.Conn, state http.ConnState) {
	if state != http.StateNew && state != http.StateClosed && state != http.StateHijacked {
		return
	}
	host := hostOf(conn.RemoteAddr().String())
	h.mu.Lock()
	defer h.mu.Unlock()
	if state == http.StateNew {
		h.open[host]++
		if h.open[host] > maxConnectionsPerHost {
			_ = conn.Close()
		}
		return
	}
	h.open[host]--
	if h.open[host] == 0 {
		delete(h.open, host)
	}
}
