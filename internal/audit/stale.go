package audit

import (
	"context"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/archive"
)

const (
	// staleAfter is far longer than replicas let an idle checkpoint age.
	staleAfter = 30 * time.Second
	staleEvery = 5 * time.Second
)

// warnWhileStale says so when no source shows a fresh checkpoint. Witnesses that
// have nothing new answer alike for an idle registry and for a frozen one.
func (a *Auditor) warnWhileStale(ctx context.Context) {
	newest, warned := time.Now(), time.Time{}
	for tick := time.Tick(staleEvery); ; {
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
		if cosigned := a.lastCosigned(ctx); cosigned.After(newest) {
			newest = cosigned
		}
		age := time.Since(newest)
		switch {
		case age > staleAfter && time.Since(warned) > staleAfter:
			a.Log.Printf("WARNING: for %s no source has shown a freshly cosigned checkpoint: the registry is stopped, or cannot be seen from here",
				age.Round(time.Second))
			warned = time.Now()
		case age <= staleAfter && !warned.IsZero():
			a.Log.Printf("checkpoints are fresh again")
			warned = time.Time{}
		}
	}
}

// lastCosigned is the time of the freshest fully cosigned checkpoint in any source.
func (a *Auditor) lastCosigned(ctx context.Context) (newest time.Time) {
	ctx, cancel := context.WithTimeout(ctx, staleEvery)
	defer cancel()
	var mu sync.Mutex
	var asked sync.WaitGroup
	for _, location := range a.followed() {
		asked.Go(func() {
			c, err := archive.OpenCopy(ctx, location, nil)
			if err != nil {
				return
			}
			for _, note := range c.Checkpoints() {
				signed, err := checkpoint.Parse(note)
				if err != nil {
					continue
				}
				verified, err := a.Chain.Current().Verify(signed)
				mu.Lock()
				if err == nil && verified.Time.After(newest) {
					newest = verified.Time
				}
				mu.Unlock()
			}
		})
	}
	asked.Wait()
	return newest
}
