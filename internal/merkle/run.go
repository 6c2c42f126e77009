package merkle

import (
	"sync"

	"meridian.example/cadastre/internal/multihash"
)

// A run is a complete subtree that is hashed a level at a time, so that many
// hashes can be computed together.
const (
	runLevel = 8
	runSize  = 1 << runLevel
)

type runHasher struct {
	queue multihash.Queue
	row   [runSize * len(Hash{})]byte
}

var runHashers = sync.Pool{New: func() any { return new(runHasher) }}

func rootOfRun(entries *[runSize][]byte) Hash {
	const size = len(Hash{})
	h, _ := runHashers.Get().(*runHasher)
	defer runHashers.Put(h)
	for i, entry := range entries {
		h.queue.Add((*[size]byte)(h.row[i*size:]), "\x00", entry)
	}
	h.queue.Flush()
	// Each level overwrites nodes of the last that have been read.
	for width := runSize / 2; width > 0; width /= 2 {
		for i := range width {
			h.queue.Add((*[size]byte)(h.row[i*size:]), "\x01", h.row[2*i*size:][:2*size])
		}
		h.queue.Flush()
	}
	return Hash(h.row[:size])
}
