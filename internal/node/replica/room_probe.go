package replica

import (
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/durable"
)

// A roomProbe tells a full disk from one that fails in another way, and never waits for one that hangs.
type roomProbe struct {
	write   func() error
	writing atomic.Bool
	fullAt  atomic.Pointer[time.Time] // when the last write ended, if it found no room
}

// isFull starts a write unless one is open, and goes by the last that ended lately.
func (p *roomProbe) isFull() bool {
	if !p.writing.Swap(true) {
		go func() {
			defer p.writing.Store(false)
			if durable.IsFull(p.write()) {
				p.fullAt.Store(new(time.Now()))
			} else {
				p.fullAt.Store(nil)
			}
		}()
	}
	at := p.fullAt.Load()
	return at != nil && time.Since(*at) < mostLag
}
