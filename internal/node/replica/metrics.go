package replica

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/metrics"
)

type meters struct {
	registry    *metrics.Registry
	saved       prometheus.Counter
	submissions *prometheus.HistogramVec
	steps       *prometheus.HistogramVec
}

func newMetrics(r *Replica) *meters {
	registry := metrics.New("cadastre_")
	auto := promauto.With(registry)
	gauge := func(name, help string, value func(api.Status) float64) {
		registry.Gauge(name, help, func() float64 { return value(r.Status()) })
	}
	gauge("leader", "1 if this replica leads.", func(s api.Status) float64 { return metrics.Bool(s.Role == "leader") })
	gauge("serving", "1 if this replica answers reads.", func(s api.Status) float64 { return metrics.Bool(s.Serving) })
	gauge("writes_refused", "1 if this replica knows that writes cannot be saved.", func(s api.Status) float64 {
		return metrics.Bool(s.Problem != "")
	})
	gauge("archive_complete", "1 once every entry and document has been checked and is on this disk.", func(api.Status) float64 {
		return metrics.Bool(r.archive.Complete())
	})
	gauge("raft_term", "The Raft term.", func(s api.Status) float64 { return float64(s.Term) })
	gauge("pending_changes", "Changes admitted and not yet saved, at the leader.", func(s api.Status) float64 { return float64(s.Pending) })
	gauge("checkpoint_epoch", "The saved checkpoint's epoch.", func(s api.Status) float64 { return float64(s.Checkpoint.Epoch) })
	gauge("checkpoint_size", "The saved checkpoint's size.", func(s api.Status) float64 { return float64(s.Checkpoint.Size) })
	gauge("checkpoint_timestamp_seconds", "When a quorum cosigned the saved checkpoint.", func(s api.Status) float64 {
		return metrics.Timestamp(s.Cosigned)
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
	return &meters{
		registry: registry,
		saved: auto.NewCounter(prometheus.CounterOpts{
			Name: "cadastre_changes_saved_total",
			Help: "Changes in the rounds that this replica saw saved.",
		}),
		submissions: histogram("cadastre_submission_seconds", "Time to a submission's outcome.", "outcome"),
		steps:       histogram("cadastre_step_seconds", "Time spent in each step of a round, in catching up and in snapshots.", "step"),
	}
}

func signing(cosigners []api.Cosigner) (n float64) {
	for _, c := range cosigners {
		n += metrics.Bool(c.Signing)
	}
	return n
}

// time starts timing a step, and returns the function that ends it.
func (m *meters) time(step string) func() {
	began := time.Now()
	return func() { m.observe(step, time.Since(began)) }
}

func (m *meters) observe(step string, took time.Duration) {
	m.steps.WithLabelValues(step).Observe(took.Seconds())
}
