package segment

import (
	"bytes"
	"encoding/binary"
	"slices"

	"meridian.example/cadastre/internal/merkle"
)

// A Comparison is several copies of one stored chunk, side by side. Only the blocks
// in which they differ are decoded, so it is cheap, and finds only the damage that
// is not in them all. Whatever it proposes must still be proven.
type Comparison struct {
	copies []*Packed
	// tiles are the true hashes, or nil if no copy has them.
	tiles []byte
	// wrong has, for each copy, a bit for each block that is not true.
	wrong []uint32
}

// Compare compares copies of the chunk that has this hash.
func Compare(copies []*Packed, root merkle.Hash) *Comparison {
	c := &Comparison{copies: copies, wrong: make([]uint32, len(copies))}
	i := slices.IndexFunc(copies, func(p *Packed) bool { return rootOfTiles(p.Tiles) == root })
	if i < 0 {
		return c
	}
	c.tiles = copies[i].Tiles
	var buf Buffer
	for block := range blockCount {
		first := copies[0].block(block)
		if !slices.ContainsFunc(copies[1:], func(p *Packed) bool { return !bytes.Equal(p.block(block), first) }) {
			continue
		}
		for i, p := range copies {
			if !p.blockIsTrue(block, c.tiles, &buf) {
				c.wrong[i] |= 1 << block
			}
		}
	}
	return c
}

// Damaged reports whether the ith copy is proven not to hold the chunk whole.
func (c *Comparison) Damaged(i int) bool { return c.wrong[i] != 0 }

// Mend returns the ith copy with its damaged blocks taken from the others, in the
// memory of room. That fails if all of them are damaged in one block.
func (c *Comparison) Mend(i int, room []byte) (Packed, bool) {
	if !c.Damaged(i) {
		return Packed{}, false
	}
	b := append(room[:0], make([]byte, tableLen)...)
	for block := range blockCount {
		from := i
		if c.wrong[i]&(1<<block) != 0 {
			from = slices.IndexFunc(c.wrong, func(wrong uint32) bool { return wrong&(1<<block) == 0 })
		}
		if from < 0 || len(b) > MaxPacked {
			return Packed{}, false
		}
		b = append(b, c.copies[from].block(block)...)
		binary.BigEndian.PutUint64(b[8*block+8:], uint64(len(b)-tableLen))
	}
	return Packed{Words: c.copies[i].Words, Blocks: b, Tiles: c.tiles}, true
}

// block returns the stored bytes of the ith block, or nil if the table is wrong.
func (p *Packed) block(i int) []byte {
	b, _ := blockAt(p.Blocks, i)
	return b
}

func (p *Packed) blockIsTrue(i int, tiles []byte, buf *Buffer) bool {
	entries := buf.Reset(BlockSize)
	buf.stored = p.block(i)
	if decodeBlock(buf, p.Words, 0, entries) != nil || slices.ContainsFunc(entries, func(e []byte) bool { return e == nil }) {
		return false
	}
	return slices.Equal(HashTiles(entries, 0, nil), parseTiles(tiles[i*tilesLen/blockCount:][:tilesLen/blockCount]))
}

func parseTiles(b []byte) []merkle.Hash {
	tiles := make([]merkle.Hash, len(b)/32)
	for i := range tiles {
		tiles[i] = merkle.Hash(b[i*32:])
	}
	return tiles
}

func rootOfTiles(b []byte) merkle.Hash {
	if len(b) != tilesLen {
		return merkle.Hash{}
	}
	return merkle.NewPyramid(TileLevel, 0, parseTiles(b), nil).Row(ChunkLevel)[0]
}
