package witness

import (
	"cmp"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	nodemetrics "meridian.example/cadastre/internal/node/metrics"
	"meridian.example/cadastre/internal/node/witness/gate"
)

type metrics struct {
	registry        *nodemetrics.Registry
	calls, advances *prometheus.HistogramVec
	complain        rate.Sometimes // anyone can replay a checkpoint with a bad proof
}

func newMetrics(s *Store) *metrics {
	m := &metrics{registry: nodemetrics.New("cadastre_witness_"), complain: rate.Sometimes{Interval: 10 * time.Second}}
	auto := promauto.With(m.registry)
	timer := func(name, call string) *prometheus.HistogramVec {
		return auto.NewHistogramVec(prometheus.HistogramOpts{
			Name: "cadastre_witness_" + name + "_seconds", Help: "Calls of " + call + ", by HTTP status.",
			Buckets: []float64{.001, .005, .025, .1, .5},
		}, []string{"status"})
	}
	m.calls, m.advances = timer("add_checkpoint", "add-checkpoint"), timer("advance", "advance")
	if s == nil {
		return m
	}
	gauge := func(name, help string, value func(gate.Gate) uint64) {
		m.registry.Gauge(name, help, func() float64 { return float64(value(s.State())) })
	}
	one := map[bool]uint64{true: 1}
	gauge("epoch", "The newest epoch accepted.", func(g gate.Gate) uint64 { return g.Chain.Current().Number })
	gauge("size", "Size of the last checkpoint cosigned.", func(g gate.Gate) uint64 { return g.Last.Size })
	gauge("voted_size", "Size of the last round voted for or cosigned.", func(g gate.Gate) uint64 { return g.Voted.Size })
	gauge("fenced", "1 if the newest epoch is fenced.", func(g gate.Gate) uint64 { return one[g.Fence != nil] })
	gauge("ready", "1 once a quorum of witnesses has answered since the start.", func(g gate.Gate) uint64 { return one[g.Ready()] })
	gauge("disk_fails", "1 while its disk takes no write.", func(gate.Gate) uint64 { return one[s.CheckDisk() != nil] })
	return m
}

func observe(calls *prometheus.HistogramVec, start time.Time, err error) {
	status := http.StatusOK
	if err != nil {
		status = cmp.Or(gate.StatusOf(err), http.StatusInternalServerError)
	}
	calls.WithLabelValues(strconv.Itoa(status)).Observe(time.Since(start).Seconds())
}

func (m *metrics) handler() http.Handler { return m.registry.Handler() }
