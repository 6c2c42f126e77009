package merkle

import (
	"sync"

	"meridian.example/cadastre/internal/crypto/multihash"
)

// A run is a complete subtree that is hashed a level at a time, so that many
// hashes can be computed together.
const (
	runLevel = 8
	runSize  = 1 << runLevel
)

type runHasher struct {
	queue multihash.Queue
	row   [runSize][32]byte
}

var runHashers = sync.Pool{New: func() any { return new(runHasher) }}

func rootOfRun(entries *[runSize][]byte) Hash {
	h, _ := runHashers.Get().(*runHasher)
	defer runHashers.Put(h)
	for i, entry := range entries {
		h.queue.Add(&h.row[i], LeafPrefix, entry)
	}
	h.queue.Flush()
	return h.queue.Root(h.row[:])
}
