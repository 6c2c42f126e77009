package server

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	lookups  prometheus.Counter
	writes   *prometheus.CounterVec
	failures *prometheus.CounterVec
}

// newMetrics registers with r, if there is one.
func newMetrics(r prometheus.Registerer, l *accountTable) *metrics {
	factory := promauto.With(r)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "cadastre_api_connections", Help: "Open public connections."}, func() float64 {
		l.mu.Lock()
		defer l.mu.Unlock()
		return float64(l.connections)
	})
	return &metrics{
		lookups: factory.NewCounter(prometheus.CounterOpts{
			Name: "cadastre_api_lookups_total", Help: "Lookups answered with a proof.",
		}),
		writes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "cadastre_api_changes_total", Help: "Submitted changes, by outcome.",
		}, []string{"outcome"}),
		failures: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "cadastre_api_errors_total", Help: "Requests that ended in an error, by code.",
		}, []string{"code"}),
	}
}
