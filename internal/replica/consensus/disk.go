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

func (t *diskTimer) start() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.began = time.Now()
}

// stop ends the open write. One that had nothing to sync says nothing of the disk.
func (t *diskTimer) stop(synced bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if synced {
		t.previous = t.last
		t.last = time.Since(t.began)
	}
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
