package stitch

import (
	"bytes"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/crypto/merkle"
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

// EntryInTurn is Entry for a caller who reads on from there. It takes a chunk at once, where Entry would wait for 256 tiles one after another.
func (r *Reader) EntryInTurn(index uint64) []byte {
	if at := (Span{index, index + 1}); index < r.tree.size && !r.inTurn.Contains(at) {
		c := r.Chunk(index / ChunkSize)
		if r.inTurn = c.Span; c.Unheld == nil { // A huge one is left to Entry.
			r.near, r.nearEntries = c.Span, c.Entries
		}
	}
	return r.Entry(index)
}

// Prove returns an entry as Entry does, with its proof of inclusion. One reading of its tile serves both.
func (r *Reader) Prove(index uint64) (logged []byte, proof []Hash, err error) {
	t, tile := r.tree, tileOf(index)
	if proof, err = merkle.ProveInclusion(t, index, t.size); err != nil {
		return nil, nil, err
	}
	if entries := t.tiles.get(tile, func() [][]byte { return t.provenPart(tile) }); entries != nil {
		return bytes.Clone(entries[index-tile.First]), proof, nil
	}
	return r.Entry(index), proof, nil
}

// tilesAtOnce is how many tiles EntriesAt reads at once. At 300 ms that is about 4 MB a second.
const tilesAtOnce = 32

// EntriesAt is Entry for many indexes, in any order, without a round trip for each.
func (t *Tree) EntriesAt(indexes []uint64) [][]byte {
	inTile := map[uint64][]int{}
	for i, index := range indexes {
		inTile[index>>tileLevel] = append(inTile[index>>tileLevel], i)
	}
	entries := make([][]byte, len(indexes))
	tiles := slices.Sorted(maps.Keys(inTile))
	done := make([]bool, len(tiles))
	var group errgroup.Group
	group.SetLimit(tilesAtOnce)
	for n := 0; n < len(tiles) && t.pool.ctx.Err() == nil; n++ {
		group.Go(func() error {
			var near [][]byte
			if near, done[n] = t.NewReader().tileAround(tiles[n] << tileLevel); done[n] {
				for _, i := range inTile[tiles[n]] {
					entries[i] = bytes.Clone(near[indexes[i]%(1<<tileLevel)])
				}
			}
			return nil
		})
	}
	_ = group.Wait() // no read fails
	// The rest take whole chunks, so one reader gets them, in order.
	reader := t.NewReader()
	for n := 0; n < len(tiles) && t.pool.ctx.Err() == nil; n++ {
		if !done[n] {
			for _, i := range inTile[tiles[n]] {
				entries[i] = reader.Entry(indexes[i])
			}
		}
	}
	return entries
}

// tileAround returns the tile that has an index, if its chunk is full and some source proves it.
func (r *Reader) tileAround(index uint64) ([][]byte, bool) {
	if index/ChunkSize >= r.tree.size/ChunkSize {
		return nil, false
	}
	chunk := r.tree.ChunkSpan(index / ChunkSize)
	node, want := r.tree.descend(chunk)
	if node != chunk {
		return nil, false
	}
	return r.tile(tileOf(index), want)
}

func (r *Reader) around(index uint64) (Span, [][]byte) {
	chunk := r.tree.ChunkSpan(index / ChunkSize)
	tile := tileOf(index)
	if entries, ok := r.tileAround(index); ok {
		return tile, entries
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
	for _, i := range r.tree.pool.order {
		src := r.tree.pool.sources[i]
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
