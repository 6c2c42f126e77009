package load

import (
	"context"
	"sync/atomic"
	"time"
)

// Offered is how another system bore the load. Latencies are in milliseconds.
type Offered struct {
	PerSecond float64 `json:"per_s"`
	Failed    int64   `json:"failed"`
	P50       float64 `json:"p50_ms"`
	P99       float64 `json:"p99_ms"`
	P999      float64 `json:"p999_ms"`
	LoadCores float64 `json:"load_cores"`
}

// Offer makes calls on the same open schedule as Run, and counts them in the same
// way, so that another system can be measured beside the registry.
func Offer(ctx context.Context, rate, senders int, duration, timeout time.Duration, call func(ctx context.Context, n uint64) error) Offered {
	var latencies histogram
	var failed atomic.Int64
	s := newSchedule(time.Now(), duration, rate, 1)
	meter := startMeter(nil)
	s.drive(ctx, senders, func() sender {
		return func(ctx context.Context, n uint64, planned time.Time) {
			if time.Since(planned) > timeout || call(ctx, n) != nil || time.Since(planned) > timeout {
				failed.Add(1)
				latencies.add(max(timeout, time.Since(planned)), 1)
			} else {
				latencies.add(time.Since(planned), 1)
			}
		}
	})
	o := Offered{
		PerSecond: float64(latencies.total()-failed.Load()) / s.seconds(), Failed: failed.Load(),
		P50: latencies.quantile(0.5), P99: latencies.quantile(0.99), P999: latencies.quantile(0.999),
	}
	for _, u := range meter.stop() {
		o.LoadCores = u.Cores
	}
	return o
}
