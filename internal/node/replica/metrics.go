package replica

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"meridian.example/cadastre/api"
)

type metrics struct {
	registry    *prometheus.Registry
	saved       prometheus.Counter
	submissions *prometheus.HistogramVec
	steps       *prometheus.HistogramVec
}

func newMetrics(r *Replica) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	auto := promauto.With(registry)
	gauge := func(name, help string, value func(api.Status) float64) {
		auto.NewGaugeFunc(prometheus.GaugeOpts{Name: "cadastre_" + name, Help: help}, func() float64 { return value(r.Status()) })
	}
	gauge("leader", "1 if this replica leads.", func(s api.Status) float64 { return count(s.Role == "leader") })
	gauge("serving", "1 if this replica answers reads.", func(s api.Status) float64 { return count(s.Serving) })
	gauge("writes_refused", "1 if this replica knows that writes cannot be saved.", func(s api.Status) float64 {
		return count(s.Problem != "")
	})
	gauge("archive_complete", "1 once every entry and document has been checked and is on this disk.", func(api.Status) float64 {
		return count(r.archive.Complete())
	})
	gauge("raft_term", "The Raft term.", func(s api.Status) float64 { return float64(s.Term) })
	gauge("pending_changes", "Changes admitted and not yet saved, at the leader.", func(s api.Status) float64 { return float64(s.Pending) })
	gauge("checkpoint_epoch", "The saved checkpoint's epoch.", func(s api.Status) float64 { return float64(s.Checkpoint.Epoch) })
	gauge("checkpoint_size", "The saved checkpoint's size.", func(s api.Status) float64 { return float64(s.Checkpoint.Size) })
	gauge("checkpoint_timestamp_seconds", "When a quorum cosigned the saved checkpoint.", func(s api.Status) float64 {
		return float64(max(0, s.Cosigned.Unix()))
	})
	gauge("witnesses_signing", "Witnesses that are cosigning, at the leader.", func(s api.Status) float64 { return signing(s.Witnesses) })
	gauge("mirrors_signing", "Mirrors that are cosigning, at the leader.", func(s api.Status) float64 { return signing(s.Mirrors) })

	histogram := func(name, help, label string) *prometheus.HistogramVec {
		return auto.NewHistogramVec(prometheus.HistogramOpts{
			Name:    name,
			Help:    help,
			Buckets: prometheus.ExponentialBuckets(1.0/1024, 2, 15),
		}, []string{label})
	}
	return &metrics{
		registry: registry,
		saved: auto.NewCounter(prometheus.CounterOpts{
			Name: "cadastre_changes_saved_total",
			Help: "Changes in the rounds that this replica saw saved.",
		}),
		submissions: histogram("cadastre_submission_seconds", "Time to a submission's outcome.", "outcome"),
		steps:       histogram("cadastre_step_seconds", "Time spent in each step of a round, in catching up and in snapshots.", "step"),
	}
}

func count(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func signing(cosigners []api.Cosigner) (n float64) {
	for _, c := range cosigners {
		n += count(c.Signing)
	}
	return n
}

// time starts timing a step, and returns the function that ends it.
func (m *metrics) time(step string) func() {
	began := time.Now()
	return func() { m.observe(step, time.Since(began)) }
}

func (m *metrics) observe(step string, took time.Duration) {
	m.steps.WithLabelValues(step).Observe(took.Seconds())
}

func (m *metrics) handler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{})
}

func (m *metrics) serve(ctx context.Context, l net.Listener) error {
	s := &http.Server{Handler: m.handler(), ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { _ = s.Close() })()
	if err := s.Serve(l); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
