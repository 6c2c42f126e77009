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

// maxComparedBlock is five times the usual size. A hostile block can decode to 32 times its own.
const maxComparedBlock = 1 << 20

// Compare compares copies of the chunk that has this hash. It finds no damage unless
// some copy has the true hashes of its tiles, and the blocks in dispute are not huge.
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
			if len(p.block(block)) > maxComparedBlock {
				return &Comparison{copies: copies, wrong: make([]uint32, len(copies))}
			}
			if !p.blockIsTrue(block, c.tiles, &buf) {
				c.wrong[i] |= 1 << block
			}
		}
	}
	return c
}

// Damaged reports whether the ith copy is proven not to hold the chunk whole.
func (c *Comparison) Damaged(i int) bool { return c.wrong[i] != 0 }

// Mend returns the ith copy with its damaged blocks made good from the others, in
// the memory of room.
func (c *Comparison) Mend(i int, room []byte) (Packed, bool) {
	if !c.Damaged(i) {
		return Packed{}, false
	}
	b := append(room[:0], make([]byte, tableLen)...)
	for block := range blockCount {
		if stored := c.storedBlock(i, block); stored != nil {
			b = append(b, stored...)
		} else if entries := c.stitchBlock(block); entries != nil {
			b = appendWholeBlock(b, entries)
		} else {
			return Packed{}, false
		}
		if len(b) > MaxPacked {
			return Packed{}, false
		}
		binary.BigEndian.PutUint64(b[8*block+8:], uint64(len(b)-tableLen))
	}
	return Packed{Words: c.copies[i].Words, Blocks: b, Tiles: c.tiles}, true
}

// appendWholeBlock stores entries as they are. That takes twice the room, and spares
// loading the dictionary into an encoder for the sake of one block.
func appendWholeBlock(dst []byte, entries [][]byte) []byte {
	var e blockEncoder
	total := 0
	for _, b := range entries {
		e.put(colKind, kindWhole)
		e.putBytes(b)
		total += len(b)
	}
	dst = binary.AppendUvarint(dst, uint64(total))
	for _, column := range e.columns {
		dst = appendColumn(dst, column, nil, nil)
	}
	return dst
}

// storedBlock returns bytes that may stand for a block in the ith copy, or nil.
func (c *Comparison) storedBlock(i, block int) []byte {
	if c.wrong[i]&(1<<block) == 0 {
		return c.copies[i].block(block)
	}
	for other, p := range c.copies {
		if c.wrong[other]&(1<<block) == 0 && bytes.Equal(p.Words, c.copies[i].Words) {
			return p.block(block)
		}
	}
	return nil
}

// stitchBlock returns a block's true entries from those of all copies, or nil.
func (c *Comparison) stitchBlock(block int) [][]byte {
	var versions [][][]byte
	for _, p := range c.copies {
		entries, _ := p.decodeOne(block, new(Buffer)) // those before a fault may be true
		versions = append(versions, entries)
	}
	stitched := make([][]byte, BlockSize)
	for i, want := range blockTiles(c.tiles, block) {
		if !stitchTile(stitched[i*TileSize:][:TileSize], versions, i*TileSize, want) {
			return nil
		}
	}
	return stitched
}

// maxSplices bounds the search in one tile. Package stitch tries harder, at far more cost.
const maxSplices = 64

// stitchTile fills tile with the entries from first on of one version, or with the
// start of one and the end of another, and reports whether any such has this hash.
func stitchTile(tile [][]byte, versions [][][]byte, first int, want merkle.Hash) bool {
	isTrue := func() bool { return !slices.ContainsFunc(tile, isNil) && merkle.RootOf(tile, 0, nil) == want }
	for _, v := range versions {
		copy(tile, v[first:])
		if isTrue() {
			return true
		}
	}
	splices := 0
	for _, start := range versions {
		for _, end := range versions {
			copy(tile, end[first:])
			for at := 0; at < TileSize && splices < maxSplices; at++ {
				if bytes.Equal(tile[at], start[first+at]) {
					continue
				}
				tile[at] = start[first+at]
				splices++
				if isTrue() {
					return true
				}
			}
		}
	}
	return false
}

func isNil(e []byte) bool { return e == nil }

// block returns the stored bytes of the ith block, or nil if the table is wrong.
func (p *Packed) block(i int) []byte {
	b, _ := blockAt(p.Blocks, i)
	return b
}

func (p *Packed) decodeOne(block int, buf *Buffer) ([][]byte, error) {
	entries := buf.Reset(BlockSize)
	buf.stored = p.block(block)
	return entries, decodeBlock(buf, p.Words, 0, entries)
}

func (p *Packed) blockIsTrue(block int, tiles []byte, buf *Buffer) bool {
	entries, err := p.decodeOne(block, buf)
	return err == nil && !slices.ContainsFunc(entries, isNil) && slices.Equal(HashTiles(entries, 0, nil), blockTiles(tiles, block))
}

func blockTiles(tiles []byte, block int) []merkle.Hash {
	const length = tilesLen / blockCount
	return parseTiles(tiles[block*length:][:length])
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
