// Package retry says when to try a call again: after a pause, if it failed (pauses.go), at once, if another
// server may answer (servers.go), or beside itself, if it is late (beside.go, kept.go), and with how much time (limit.go).
package retry

import (
	"context"
	"time"

	"github.com/cenkalti/backoff/v5"

	"meridian.example/cadastre/internal/base/sleep"
)

// Pauses are the waits between the tries of one call. One goroutine uses them at a time.
type Pauses struct{ series backoff.ExponentialBackOff }

// Doubling returns pauses that double from first up to longest.
func Doubling(first, longest time.Duration) *Pauses {
	return &Pauses{backoff.ExponentialBackOff{InitialInterval: first, Multiplier: 2, MaxInterval: longest}}
}

// Next returns the next pause.
func (p *Pauses) Next() time.Duration { return p.series.NextBackOff() }

// Wait makes the next pause, and reports whether it passed before ctx ended.
func (p *Pauses) Wait(ctx context.Context) bool { return sleep.For(ctx, p.Next()) }

// Reset goes back to the first pause, after a try that went well.
func (p *Pauses) Reset() { p.series.Reset() }
