package history

import (
	"math/bits"
	"slices"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// nodes are the hashes inside chunks that the witnesses' checkpoints and their proofs
// need. With them, a machine that has only the chunks' hashes can fill a witness's disk.
type nodes map[node]merkle.Hash

// A node is the Nth complete subtree at a level.
type node struct {
	Level int
	N     uint64
}

// keep adds what a chunk has to give for checkpoints of these sizes, which ascend: the
// last complete subtree of each, and the siblings from there up.
func (all nodes) keep(chunk uint64, entries [][]byte, tiles []merkle.Hash, sizes []uint64) {
	first := chunk * segment.ChunkSize
	upper := merkle.NewPyramid(segment.TileLevel, first/segment.TileSize, tiles, nil)
	add := func(level int, n uint64) {
		place := n - first>>level
		if level >= segment.TileLevel {
			all[node{level, n}] = upper.Row(level)[place]
		} else {
			all[node{level, n}] = merkle.RootOf(entries[place<<level:][:1<<level], n<<level, nil)
		}
	}
	from, _ := slices.BinarySearch(sizes, first+1)
	to, _ := slices.BinarySearch(sizes, first+segment.ChunkSize)
	for _, size := range sizes[from:to] {
		lowest := bits.TrailingZeros64(size)
		add(lowest, (size-1)>>lowest)
		for level := lowest; level < segment.ChunkLevel; level++ {
			add(level, (size-1)>>level^1)
		}
	}
}

// Hash makes the scene a merkle.Tree of the true log.
func (s *scene) Hash(level int, n uint64) (merkle.Hash, error) {
	if h, ok := s.nodes[node{level, n}]; ok {
		return h, nil
	}
	return s.master.Log.Hash(level, n)
}
