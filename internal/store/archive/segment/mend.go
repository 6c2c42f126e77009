package segment

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/crypto/merkle"
)

const (
	// maxMendedBlock is five times the usual size. A hostile block can decode to 32 times its own.
	maxMendedBlock = 1 << 20
	// maxMendedChunk bounds the entries of a copy, at twice those of an import's largest chunk.
	maxMendedChunk = 128 << 20
	// maxGathered bounds the bytes that a Mender keeps for its gaps.
	maxGathered = 48 << 20

	tilesInBlock = BlockSize / TileSize
)

// A Mender makes one stored chunk out of damaged copies, which it is shown one by one.
// It hashes the first, and fills that one's gaps from the others, of which it decodes
// and keeps only what it needs. Whatever it proposes must still be proven.
type Mender struct {
	root merkle.Hash
	buf  *Buffer
	// A Rescue sets the chunk's first index, and what was given up in it.
	first uint64
	holes merkle.Holes
	// decoded counts the bytes of all blocks so far, and tried those that went on trying words.
	decoded, tried int

	// base is the first copy, and words is its dictionary as mended so far.
	base  *Packed
	words []byte
	// hashed is what the base's tiles hash to.
	hashed hashRow
	// tiles are the true hashes, or nil while they are only among the claims.
	tiles  *hashRow
	claims []*hashRow
	// gaps has one for each block that is not true in the base.
	gaps        [blockCount]*gap
	gathered    int
	baseDamaged bool
}

var mendBuffers = sync.Pool{New: func() any { return new(Buffer) }}

// NewMender returns a mender for the chunk that has this hash.
func NewMender(root merkle.Hash) *Mender { return &Mender{root: root} }

// Uses reports whether p is the copy that the mender builds on, which must last until Mend.
func (m *Mender) Uses(p *Packed) bool { return m.base == p }

// Add takes what it can from a copy. It reports whether that is proven not to hold the
// chunk whole, and whether it gave anything new. A huge copy is passed over.
func (m *Mender) Add(p *Packed) (damaged, helped bool) {
	if p.isHuge() {
		return false, false
	}
	m.buf = mendBuffers.Get().(*Buffer)
	defer m.releaseBuffer()
	if m.base == nil {
		m.base, m.words, m.hashed = p, p.Words, *m.hashAll(p)
		m.findTiles(p)
		return m.baseDamaged, true
	}
	if m.tiles == nil {
		helped = true
		if !m.findTiles(p) {
			return false, helped
		}
	}
	sameWords := bytes.Equal(p.Words, m.words)
	// Mending words is by far the dearest step, and a whole copy makes it needless.
	if !sameWords && m.holdsWhole(p) {
		m.takeWhole(p)
		return false, true
	}
	if !sameWords && m.mendWords(p.Words) {
		helped = true
		sameWords = bytes.Equal(p.Words, m.words)
	}
	for block, g := range m.gaps {
		stored := p.block(block)
		wanted := g != nil && !g.closed()
		// One wrong block is proof enough, and the same bytes as a true block are true.
		if !wanted && (damaged || g == nil && sameWords && bytes.Equal(stored, m.base.block(block))) {
			continue
		}
		wrong := m.wrongTiles(block, m.decode(stored, p.Words))
		damaged = damaged || wrong > 0
		if !wanted {
			continue
		}
		if wrong == 0 && sameWords || !sameWords && m.wrongTiles(block, m.decode(stored, m.words)) == 0 {
			g.stored, helped = bytes.Clone(stored), true
		} else if m.gather(block, p) {
			helped = true
		}
	}
	return damaged, helped
}

// isHuge reports whether p takes more to decode than a mender spends on a copy that may be junk.
func (p *Packed) isHuge() bool {
	var claimed uint64
	for block := range blockCount {
		stored := p.block(block)
		if len(stored) > maxMendedBlock {
			return true
		}
		total, _ := binary.Uvarint(stored)
		if total > maxDecoded(len(stored)) {
			continue // it is damaged, and is not decoded
		}
		if total > maxWalkedBlock {
			return true
		}
		claimed += total
	}
	return claimed > maxMendedChunk
}

// takeWhole fills every block from a copy that is whole, in case its owner declines it.
func (m *Mender) takeWhole(p *Packed) {
	m.words = p.Words
	for block := range m.gaps {
		m.gaps[block] = &gap{stored: bytes.Clone(p.block(block))}
	}
}

func (m *Mender) holdsWhole(p *Packed) bool {
	for block := range blockCount {
		if m.wrongTiles(block, m.decode(p.block(block), p.Words)) > 0 {
			return false
		}
	}
	return true
}

func (m *Mender) releaseBuffer() {
	m.buf.stored = nil
	mendBuffers.Put(m.buf)
	m.buf = nil
}

// findTiles looks for the true hashes of the tiles with the help of one more copy, and
// then for the base's gaps.
func (m *Mender) findTiles(p *Packed) bool {
	claimed := parseTiles(p.Tiles)
	if m.rootOf(claimed) == m.root {
		m.tiles = claimed
	} else {
		hashed := &m.hashed
		if p != m.base {
			hashed = m.hashAll(p)
		}
		m.claims, _ = addVersion(m.claims, claimed)
		m.claims, _ = addVersion(m.claims, hashed)
		tiles, ok := combine(m.claims, m.root)
		if !ok {
			return false
		}
		m.tiles = tiles
	}
	for block := range blockCount {
		if !slices.Equal(m.hashed.ofBlock(block), m.tiles.ofBlock(block)) {
			m.gaps[block] = new(gap)
			m.baseDamaged = true
		}
	}
	return true
}

func (m *Mender) rootOf(tiles *hashRow) merkle.Hash {
	return merkle.NewPyramid(TileLevel, m.first/TileSize, tiles[:], m.holes).Row(ChunkLevel)[0]
}

// CanMend reports whether the base is damaged, and all its gaps can be filled.
func (m *Mender) CanMend() bool {
	return m.baseDamaged && !slices.ContainsFunc(m.gaps[:], func(g *gap) bool { return g != nil && !g.closed() })
}

// Mend returns the base with its gaps filled, in the memory of room.
func (m *Mender) Mend(room []byte) (Packed, bool) {
	if !m.CanMend() {
		return Packed{}, false
	}
	b := append(room[:0], make([]byte, tableLen)...)
	for block, g := range m.gaps {
		switch {
		case g == nil:
			b = append(b, m.base.block(block)...)
		case g.stored != nil:
			b = append(b, g.stored...)
		default:
			b = appendWholeBlock(b, g.entries())
		}
		if len(b) > MaxPacked {
			return Packed{}, false
		}
		endBlock(b, block)
	}
	return Packed{Words: m.words, Blocks: b, Tiles: appendTiles(nil, m.tiles[:])}, true
}

// endBlock notes in the table at the start of b that a block ends where b does.
func endBlock(b []byte, block int) {
	binary.BigEndian.PutUint64(b[8*block+8:], uint64(len(b)-tableLen))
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

// decode is decodeLoosely, with a walk's limit on a block.
func (m *Mender) decode(stored, words []byte) [][]byte {
	entries := m.buf.Reset(BlockSize)
	m.buf.stored = stored
	_ = decodeWithin(m.buf, words, 0, entries, maxWalkedBlock) // those before a fault may be true
	m.decoded += len(stored) + len(m.buf.block.memory) + m.buf.used
	return entries
}

// decodeLoosely returns a block's entries until buf is next used, with nil for those after a fault.
func decodeLoosely(buf *Buffer, stored, words []byte) [][]byte {
	entries := buf.Reset(BlockSize)
	buf.stored = stored
	_ = decodeBlock(buf, words, 0, entries) // those before a fault may be true
	return entries
}

func (m *Mender) hashAll(p *Packed) *hashRow {
	var hashed hashRow
	for block := range blockCount {
		copy(hashed.ofBlock(block), m.hashTiles(block, m.decode(p.block(block), p.Words)))
	}
	return &hashed
}

// wrongTiles counts the tiles that are not true in a block's entries.
func (m *Mender) wrongTiles(block int, entries [][]byte) (wrong int) {
	for i, h := range m.hashTiles(block, entries) {
		if h != m.tiles.ofBlock(block)[i] {
			wrong++
		}
	}
	return wrong
}

// hashTiles is HashTiles for a block, with zero for a tile that lacks an entry outside the holes.
func (m *Mender) hashTiles(block int, entries [][]byte) []merkle.Hash {
	first := m.first + uint64(block)*BlockSize
	tiles := HashTiles(entries, first, m.holes)
	for i, e := range entries {
		if e != nil {
			continue
		}
		if _, givenUp := m.holes.Covering(first + uint64(i)); !givenUp {
			tiles[i/TileSize] = merkle.Hash{}
		}
	}
	return tiles
}

func (r *hashRow) ofBlock(block int) []merkle.Hash { return r[block*tilesInBlock:][:tilesInBlock] }

// block returns the stored bytes of the ith block, or nil if the table is wrong.
func (p *Packed) block(i int) []byte {
	b, _ := blockAt(p.Blocks, i)
	return b
}
