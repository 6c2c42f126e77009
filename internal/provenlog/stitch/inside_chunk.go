package stitch

import (
	"slices"

	"meridian.example/cadastre/internal/crypto/merkle"
)

// A search for a node inside a chunk reads every copy of that chunk, and mixes them.
// The ways here come first, since they cost about the same however the copies are damaged.

// childrenInside looks for the children of a complete node of at most a chunk.
func (t *Tree) childrenInside(node Span, want Hash) (children [2]Hash, ok bool) {
	level, _, complete := node.complete()
	if !complete || level > ChunkLevel || want == (Hash{}) {
		return children, false
	}
	left, right := node.children()
	if level > tileLevel {
		for _, i := range t.pool.order {
			src := t.pool.sources[i]
			children = [2]Hash{stored(src, left), stored(src, right)}
			if parent(children[0], children[1]) == want {
				return children, true
			}
		}
	}
	// One part serves all the nodes in it: a tile if that will do, or else the chunk.
	part, parts := tileOf(node.First), &t.tiles
	if level > tileLevel {
		part = t.ChunkSpan(node.First / ChunkSize)
		parts = &t.chunks
	}
	entries := parts.get(part, func() [][]byte { return t.provenPart(part) })
	if entries == nil {
		chunk := t.ChunkSpan(node.First / ChunkSize)
		if chunk.Len() != ChunkSize {
			return children, false
		}
		root, _ := t.Node(chunk)
		rescued := t.pool.rescued(chunk, root)
		children = [2]Hash{rescued.hash(left), rescued.hash(right)}
		return children, parent(children[0], children[1]) == want
	}
	for i, s := range []Span{left, right} {
		children[i] = merkle.RootOf(entries[s.First-part.First:][:s.Len()], s.First, t.pool.GivenUp)
	}
	return children, parent(children[0], children[1]) == want
}

// provenPart returns a whole chunk or one of its tiles, from one source or mended, or nil.
func (t *Tree) provenPart(part Span) [][]byte {
	chunk := t.ChunkSpan(part.First / ChunkSize)
	if chunk.Len() != ChunkSize {
		return nil
	}
	want, _ := t.Node(chunk)
	if part != chunk {
		if entries := t.provenTile(part, want); entries != nil {
			return entries
		}
	}
	c, ok := t.NewReader().mended(chunk, want)
	if !ok {
		return nil
	}
	if part == chunk {
		return c.Entries
	}
	return copyEntries(c.Entries[part.First-chunk.First:][:part.Len()])
}

// provenTile returns a copy of a tile that some source holds whole, or nil.
func (t *Tree) provenTile(tile Span, chunk Hash) [][]byte {
	r, _ := t.tileReaders.Get().(*Reader)
	if r == nil {
		r = t.NewReader()
	}
	defer t.tileReaders.Put(r)
	if entries, ok := r.tile(tile, chunk); ok {
		return copyEntries(entries)
	}
	return nil
}

// copyEntries returns entries that hold on to no reader's memory.
func copyEntries(entries [][]byte) [][]byte {
	all := slices.Concat(entries...)
	copies := make([][]byte, len(entries))
	if all == nil {
		all = []byte{} // a nil entry would be a hole
	}
	for i, e := range entries {
		if e == nil {
			continue
		}
		copies[i] = all[:len(e):len(e)]
		all = all[len(e):]
	}
	return copies
}
