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
	tile := tileOf(index)
	if node, want := r.tree.descend(chunk); node == chunk && chunk.Len() == ChunkSize {
		if entries, ok := r.tile(tile, want); ok {
			return tile, entries
		}
	}
	c := r.Chunk(index / ChunkSize)
	if c.Unheld == nil {
		return chunk, c.Entries
	}
	defer r.tree.Alone(c)()
	tile.End = min(tile.End, c.End)
	entries, err := c.Unheld.Fill(c.Entries[tile.First-c.First:tile.End-c.First], tile.First)
	if err != nil {
		return tile, make([][]byte, tile.Len())
	}
	return tile, copyEntries(entries)
}

func tileOf(index uint64) Span {
	first := index >> tileLevel << tileLevel
	return Span{first, first + 1<<tileLevel}
}

// tile reads a tile from the first source whose stored hashes prove it, given its chunk's hash.
func (r *Reader) tile(tile Span, chunk Hash) ([][]byte, bool) {
	for i, src := range r.tree.pool.sources {
		if h := stored(src, tile); h != (Hash{}) && climb(src, tile, h) == chunk {
			if entries, outcome := r.from(i, tile, h); outcome == True {
				return entries, true
			}
		}
	}
	return nil, false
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
