package monitor

import (
	"context"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/store/archive"
)

const (
	// staleAfter is far longer than replicas let an idle checkpoint age.
	staleAfter = 30 * time.Second
	staleEvery = 5 * time.Second
)

// warnWhileStale says so when no source shows a fresh checkpoint. Witnesses that
// have nothing new answer alike for an idle registry and for a frozen one.
func (m *monitor) warnWhileStale(ctx context.Context) {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	times := make(chan time.Time)
	for _, location := range m.followed() {
		watchers.Go(func() { m.watchCosigned(ctx, location, times) })
	}
	m.warnOfStale(ctx, times)
}

func (m *monitor) warnOfStale(ctx context.Context, times <-chan time.Time) {
	newest, renewed, warned := time.Now(), time.Now(), time.Time{}
	for tick := time.Tick(staleEvery); ; {
		select {
		case <-tick:
		case cosigned := <-times:
			if cosigned.After(newest) {
				newest, renewed = cosigned, time.Now()
			}
		case <-ctx.Done():
			return
		}
		age := max(time.Since(newest), time.Since(renewed)) // a slow clock makes any checkpoint look new
		switch {
		case age > staleAfter && time.Since(warned) > staleAfter:
			m.auditor.Log.Printf("WARNING: for %s no source has shown a freshly cosigned checkpoint: the registry is stopped, or cannot be seen from here",
				age.Round(time.Second))
			warned = time.Now()
		case age <= staleAfter && !warned.IsZero():
			m.auditor.Log.Printf("checkpoints are fresh again")
			warned = time.Time{}
		}
	}
}

// watchCosigned reports, again and again, the time of a source's freshest fully cosigned
// checkpoint. Each source is watched by itself, so a slow one is waited for and delays no other.
func (m *monitor) watchCosigned(ctx context.Context, location string, times chan<- time.Time) {
	for sleep.For(ctx, staleEvery) {
		c, err := retry.Beside(ctx, staleEvery, func(ctx context.Context) (*archive.Copy, error) {
			return archive.OpenCopy(ctx, location, nil)
		})
		if err != nil {
			continue
		}
		newest := m.lastCosigned(c)
		if newest.After(m.pulse.Cosigned()) {
			m.pulse.cosigned.Store(&newest)
		}
		select {
		case times <- newest:
		case <-ctx.Done():
		}
	}
}

func (m *monitor) lastCosigned(c *archive.Copy) (newest time.Time) {
	for _, note := range c.Checkpoints() {
		signed, err := checkpoint.Parse(note)
		if err != nil {
			continue
		}
		verified, err := m.auditor.Chain.Current().Verify(signed)
		if err == nil && verified.Time.After(newest) {
			newest = verified.Time
		}
	}
	return newest
}
