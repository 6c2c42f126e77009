package monitor

import (
	"sync/atomic"
	"time"
)

// A Pulse shows from outside whether a monitor is keeping up. The zero value has checked nothing.
type Pulse struct {
	last atomic.Pointer[beat]
	// cosigned is the time of the freshest checkpoint that a source has shown, or nil.
	cosigned atomic.Pointer[time.Time]
}

type beat struct {
	entries uint64
	at      time.Time
}

// Checked returns the last time at which the monitor had checked all that a quorum of witnesses showed, and how many entries that was.
func (p *Pulse) Checked() (entries uint64, at time.Time) {
	if b := p.last.Load(); b != nil {
		return b.entries, b.at
	}
	return 0, time.Time{}
}

// Cosigned returns the time of the freshest checkpoint that a source has shown, or zero.
func (p *Pulse) Cosigned() (t time.Time) {
	if cosigned := p.cosigned.Load(); cosigned != nil {
		t = *cosigned
	}
	return t
}
