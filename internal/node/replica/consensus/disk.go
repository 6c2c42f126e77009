package consensus

import (
	"sync"
	"time"

	"meridian.example/cadastre/internal/node/replica/lead"
)

// A DiskTimer times writes, one at a time. The zero value is ready.
type DiskTimer struct {
	mu             sync.Mutex
	previous, last time.Duration
	began          time.Time // of the open write, or zero
}

// Start opens a write.
func (t *DiskTimer) Start() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.began = time.Now()
}

// Stop ends the open write. One that had nothing to sync says nothing of the disk.
func (t *DiskTimer) Stop(synced bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if synced {
		t.previous = t.last
		t.last = time.Since(t.began)
	}
	t.began = time.Time{}
}

// Disk returns how the disk of this node's Raft log has been doing.
func (n *Node) Disk() lead.Disk { return n.disk.Disk() }

// Disk returns how long the writes have taken.
func (t *DiskTimer) Disk() lead.Disk {
	t.mu.Lock()
	defer t.mu.Unlock()
	d := lead.Disk{Previous: t.previous, Last: t.last}
	if !t.began.IsZero() {
		d.Open = time.Since(t.began)
	}
	return d
}
