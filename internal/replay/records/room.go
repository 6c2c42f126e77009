package records

import (
	"sync"

	"meridian.example/cadastre/internal/base/memory"
)

// A gauge tells when shards take too much memory. How much else a replay holds depends on the
// log and on whether another runs beside it, so it goes by the whole heap.
type gauge struct {
	// room is what the live heap should stay within.
	room int64

	mu   sync.Mutex
	used int64
	// live is what the last collection found, and others the part of that which was not the shards'.
	live, others int64
}

// add notes that the shards have grown.
func (g *gauge) add(bytes int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.used += bytes
}

// read returns what the shards take, and how much more there is room for.
func (g *gauge) read() (used, spare int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if live := int64(memory.Live()); live != g.live {
		g.live, g.others = live, max(0, live-g.used)
	}
	// They always have some, or they would do nothing but write bases.
	return g.used, max(g.room-g.others, g.room/8) - g.used
}
