package consensus

import (
	"sync"
	"time"

	"meridian.example/cadastre/internal/replica/lead"
)

// A diskTimer times the writes to the Raft log.
type diskTimer struct {
	mu             sync.Mutex
	previous, last time.Duration
	began          time.Time // of the open write, or zero
}

// time runs one write.
func (t *diskTimer) time(write func()) {
	t.mu.Lock()
	t.began = time.Now()
	t.mu.Unlock()
	write()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.previous = t.last
	t.last = time.Since(t.began)
	t.began = time.Time{}
}

// Disk returns how this node's disk has been doing.
func (n *Node) Disk() lead.Disk {
	t := &n.disk
	t.mu.Lock()
	defer t.mu.Unlock()
	d := lead.Disk{Previous: t.previous, Last: t.last}
	if !t.began.IsZero() {
		d.Open = time.Since(t.began)
	}
	return d
}
