package replay

import (
	"cmp"

	"meridian.example/cadastre/internal/base/memory"
)

// allowed is the bytes that a replay may take in all. Each size below is a share of it. See journal/memory-limit.md.
func (m Machine) allowed() int64 { return cmp.Or(m.memory, int64(min(memory.Allowed(), 1<<40))) }

// LeastMemory is the bytes below which a log of so many entries is not worth starting on. A chunk passes
// each stage whole, and one of an import takes over 300 MiB on its way. A short log may fit in far less.
func LeastMemory(entries uint64) uint64 {
	if entries < 4*ChunkSize {
		return 0
	}
	return 512 << 20
}

// heapRoom is what a run keeps the live heap within. The rest is for building a state, and for the collector.
func (m Machine) heapRoom() int64 { return cmp.Or(m.room, m.allowed()/8*5) }

func allowedHeap() int64 { return Machine{}.heapRoom() }

// storageRoom is small, since a replay under a ruling has several states at once.
func storageRoom(heapRoom int64) int64 { return min(heapRoom/32, 192<<20) }

// mostShards is how many shards the memory allows. Each has its own copy of the holders and holdings,
// and up to 16 MiB of part-filled pages, and none of that can go to disk.
func (m Machine) mostShards() int { return int(max(1, m.allowed()/(512<<20))) }

// largeRoom is what large chunks may take between the scan and the judge.
type largeRoom struct {
	mostExcess int
	// So many of the oldest may pass that, so that the stages still overlap.
	oldest uint64
}

func (m Machine) largeRoom() largeRoom {
	return largeRoom{int(min(m.allowed()/24, 1<<30)), uint64(min(max(m.allowed()/(768<<20), 1), fewOldest))}
}

const fewOldest = 3

// isTight reports whether there is no room to read an import's chunks ahead.
func (l largeRoom) isTight() bool { return l.oldest < fewOldest }

// treeRoom is for the tree of hashes that checks seals, while so many bytes are in use. A follower's own state may take most of the room.
func (m Machine) treeRoom(live int64) int64 {
	const chunks = 256 << 20 // those in flight, with their writes
	return max(m.heapRoom()-live-chunks, m.heapRoom()/8) * 3 / 8
}

// windowWrites is how many writes that tree takes at a time. In a longer window than the most, each write would cost hardly less.
func (m Machine) windowWrites() int {
	const most, each = 1 << 19, 400 // one window fills while the last is applied
	return int(min(most, m.allowed()/16/each))
}
