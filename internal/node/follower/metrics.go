package follower

import (
	"cmp"

	"meridian.example/cadastre/internal/node/metrics"
)

func newMetrics(b *backend) *metrics.Registry {
	r := metrics.New("cadastre_follower_")
	found := func() *standing { return cmp.Or(b.standing.Load(), new(standing)) }
	r.Gauge("serving", "1 if it answers reads.", func() float64 { return metrics.Bool(b.View() != nil) })
	r.Gauge("alarm", "1 if it has found a forgery, and answers from before it.", func() float64 { return metrics.Bool(found().alarm != nil) })
	r.Gauge("problem", "1 if its status names a problem.", func() float64 { return metrics.Bool(b.Status().Problem != "") })
	r.Gauge("checked_entries", "The size of the log that it has checked.", func() float64 { return float64(found().legitimate.number.Size) })
	r.Gauge("checked_timestamp_seconds", "When a quorum cosigned the newest checkpoint that it has checked.", func() float64 {
		return metrics.Timestamp(found().legitimate.time)
	})
	return r
}
