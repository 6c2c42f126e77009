package stitch

import (
	"bytes"

	"meridian.example/cadastre/internal/merkle"
)

// tileLevel is the lowest level at which sources usually store hashes.
const tileLevel = 8

// Entry returns one proven entry, or nil if it is in no source. Where a source's
// stored hashes are true it reads a few hundred entries, and not a whole chunk.
func (r *Reader) Entry(index uint64) []byte {
	if index >= r.tree.size {
		return nil
	}
	if !r.near.Contains(Span{index, index + 1}) {
		r.near, r.nearEntries = r.around(index)
	}
	return bytes.Clone(r.nearEntries[index-r.near.First])
}

func (r *Reader) around(index uint64) (Span, [][]byte) {
	chunk := r.tree.ChunkSpan(index / ChunkSize)
	tile := Span{index >> tileLevel << tileLevel, (index>>tileLevel + 1) << tileLevel}
	if node, want := r.tree.descend(chunk); node == chunk && chunk.Len() == ChunkSize {
		for i, src := range r.tree.pool.sources {
			if h := stored(src, tile); h != (Hash{}) && climb(src, tile, h) == want {
				if entries, ok := r.from(i, tile, h); ok {
					return tile, entries
				}
			}
		}
	}
	return chunk, r.Chunk(index / ChunkSize).Entries
}

// climb hashes a subtree up to its chunk, with a source's stored siblings.
func climb(src Source, s Span, h Hash) Hash {
	for level, n, _ := s.complete(); level < ChunkLevel; level, n = level+1, n/2 {
		sibling, _ := src.Hash(level, n^1)
		if n%2 == 0 {
			h = merkle.Node(h, sibling)
		} else {
			h = merkle.Node(sibling, h)
		}
	}
	return h
}
