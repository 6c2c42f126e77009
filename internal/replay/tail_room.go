package replay

import (
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/state"
)

// A trieRoom keeps the tails that are added to a state within the memory allowed. The trie holds each part
// that it has written to, which is some 10 kB for a change, until those parts are stored again.
type trieRoom struct {
	// full is the live heap that had them stored, until the collector has run again. floor is what it found then.
	full, floor uint64
	// looked is the index at which it last read the heap.
	looked uint64
	// storage has what it stored, so many times.
	storage *spill.Bytes
	times   int
}

// makeTrieRoom stores the state so far, if the heap has outgrown its room. Call it between entries.
func (r *run) makeTrieRoom(room *trieRoom, index uint64, txn *state.Txn) error {
	const between = 256 // entries from one look to the next
	if r.ForLookups || index < room.looked+between {
		return nil
	}
	room.looked = index
	live, most := memory.Live(), uint64(r.heapRoom())
	if room.full != 0 && live != room.full {
		room.full, room.floor = 0, min(live, most+most/8)
	}
	// The trie always has some room, or it would do nothing but store itself.
	if room.full != 0 || live <= max(most, room.floor+most/8) {
		return nil
	}
	room.full = live
	return room.store(txn, r.Scratch)
}

// store starts a new file now and then, or a monitor's would grow for ever.
func (room *trieRoom) store(txn *state.Txn, dir string) error {
	const mostTimes = 4
	if old := room.storage; old == nil || room.times == mostTimes {
		room.storage, room.times = spill.NewBytes(dir, 0), 0
		if old != nil {
			if err := txn.Move(old, room.storage); err != nil {
				return err
			}
		}
	}
	room.times++
	return txn.Store(room.storage)
}
