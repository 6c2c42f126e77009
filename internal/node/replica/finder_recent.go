package replica

import (
	"sync"

	"meridian.example/cadastre/entry"
)

// generation is how many entries each of recentChanges' two maps covers.
const generation = 1 << 18

// recentChanges maps the saved changes from index from on to their indexes.
type recentChanges struct {
	mu         sync.RWMutex
	from, turn uint64 // young starts at turn
	young, old map[[16]byte]uint64
}

// reset empties the maps, for a saved log of that size.
func (rc *recentChanges) reset(size uint64) {
	rc.mu.Lock()
	defer rc.mu.Unlock()
	rc.from = size
	rc.turn = size
	rc.young = map[[16]byte]uint64{}
	rc.old = nil
}

// add takes the changes that bring the saved log to size.
func (rc *recentChanges) add(changes map[entry.ID]uint64, size uint64) {
	rc.mu.Lock()
	defer rc.mu.Unlock()
	for id, index := range changes {
		rc.young[[16]byte(id[:])] = index
	}
	if size-rc.turn >= generation {
		rc.from, rc.turn, rc.young, rc.old = rc.turn, size, map[[16]byte]uint64{}, rc.young
	}
}

func (rc *recentChanges) find(id entry.ID) (index uint64, ok bool) {
	index, ok, _ = rc.search(id)
	return index, ok
}

// search also returns the index from which its answer is complete.
func (rc *recentChanges) search(id entry.ID) (index uint64, ok bool, from uint64) {
	rc.mu.RLock()
	defer rc.mu.RUnlock()
	index, ok = rc.young[[16]byte(id[:])]
	if !ok {
		index, ok = rc.old[[16]byte(id[:])]
	}
	return index, ok, rc.from
}

// shows reports whether a copy of c was recently saved at index.
func (rc *recentChanges) shows(c logged, index uint64) bool {
	for key := range c.keys {
		if at, ok := rc.find(key); ok && at == index {
			return true
		}
	}
	return false
}
