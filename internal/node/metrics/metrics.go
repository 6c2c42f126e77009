// Package metrics has what every server's Prometheus metrics share.
package metrics

import (
	"context"
	"errors"
	"net"
	"net/http"
	"regexp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// A Registry is one process's metrics.
type Registry struct {
	*prometheus.Registry
	prefix string
}

// New returns a registry with the process's own metrics. The names of its gauges begin with prefix.
func New(prefix string) *Registry {
	r := &Registry{prometheus.NewRegistry(), prefix}
	// Resident memory swings with the collector's cycle, so only the live heap shows a slow leak.
	live := collectors.GoRuntimeMetricsRule{Matcher: regexp.MustCompile(`^/gc/heap/live:bytes$`)}
	r.MustRegister(
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collectors.NewGoCollector(collectors.WithGoCollectorRuntimeMetrics(live)),
	)
	return r
}

// Gauge adds one that is read at each scrape.
func (r *Registry) Gauge(name, help string, value func() float64) {
	r.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: r.prefix + name, Help: help}, value))
}

// Bool is 1 for true.
func Bool(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// Timestamp is in Unix seconds, and 0 for the zero time.
func Timestamp(t time.Time) float64 { return float64(max(0, t.Unix())) }

// Handler serves the metrics at any path, to few callers at once.
func (r *Registry) Handler() http.Handler { return r.handler(2) }

// UnlimitedHandler is for a port that gives each caller its own limit, so that none can shut another out.
func (r *Registry) UnlimitedHandler() http.Handler { return r.handler(0) }

func (r *Registry) handler(atOnce int) http.Handler {
	return promhttp.HandlerFor(r, promhttp.HandlerOpts{MaxRequestsInFlight: atOnce, DisableCompression: true})
}

// Serve answers on l until ctx ends.
func (r *Registry) Serve(ctx context.Context, l net.Listener) error {
	s := &http.Server{Handler: r.Handler(), ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { _ = s.Close() })()
	if err := s.Serve(l); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
