package segment

import (
	"bytes"
	"encoding/binary"
	"slices"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/crypto/merkle"
)

// A Rescue keeps the tiles that menders prove of a chunk, whether or not they can mend it all.
type Rescue struct {
	chunk   uint64
	root    merkle.Hash
	holes   merkle.Holes
	entries [][]byte
	proven  [ChunkSize / TileSize]bool
}

// NewRescue returns a rescue of the chunk that has this hash, less what was given up.
func NewRescue(chunk uint64, root merkle.Hash, holes merkle.Holes) *Rescue {
	return &Rescue{chunk: chunk, root: root, holes: holes}
}

// NewMender returns a mender for Take.
func (r *Rescue) NewMender() *Mender {
	return &Mender{root: r.root, first: r.chunk * ChunkSize, holes: r.holes}
}

// Entries returns the chunk, with nil in the tiles that are not proven, or nil if none is.
func (r *Rescue) Entries() [][]byte { return r.entries }

// Done reports whether every tile is proven.
func (r *Rescue) Done() bool { return !slices.Contains(r.proven[:], false) }

// Take keeps the true tiles among all that a mender has.
func (r *Rescue) Take(m *Mender) {
	if m.tiles == nil {
		return
	}
	m.buf = mendBuffers.Get().(*Buffer)
	defer m.releaseBuffer()
	for block, g := range m.gaps {
		stored := m.base.block(block)
		if g != nil && g.stored != nil {
			stored = g.stored
		}
		entries := m.decode(stored, m.words)
		for i := 0; g != nil && i < tilesInBlock; i++ {
			copy(entries[i*TileSize:], g.tiles[i].entries)
		}
		for i, h := range m.hashTiles(block, entries) {
			if tile := block*tilesInBlock + i; h == m.tiles[tile] && !r.proven[tile] {
				r.keep(tile, entries[i*TileSize:][:TileSize])
			}
		}
	}
}

func (r *Rescue) keep(tile int, entries [][]byte) {
	if r.entries == nil {
		r.entries = make([][]byte, ChunkSize)
	}
	for i, e := range entries {
		r.entries[tile*TileSize+i] = bytes.Clone(e)
	}
	r.holes.Clear(r.entries[tile*TileSize:][:TileSize], r.chunk*ChunkSize+uint64(tile*TileSize))
	r.proven[tile] = true
}

// Table returns a copy of the chunk's block table.
func (p *Packed) Table() []byte { return bytes.Clone(p.Blocks[:tableLen]) }

// WithTable returns the same blocks under another table.
func (p *Packed) WithTable(table []byte) *Packed {
	return &Packed{Words: p.Words, Tiles: p.Tiles, Blocks: slices.Concat(table, p.Blocks[tableLen:])}
}

// MeasuredTable returns the table that the blocks give by their columns' lengths. Where
// a block's lengths are damaged, the stored table says where the next one starts.
func (p *Packed) MeasuredTable() []byte {
	blocks := p.Blocks[tableLen:]
	table := make([]byte, 8, tableLen)
	var end uint64
	for block := range blockCount {
		r := codec.NewReader(blocks[min(end, uint64(len(blocks))):])
		r.Uint()
		for range columnCount {
			r.Uint()
			r.Bytes()
		}
		end = uint64(len(blocks) - r.Len())
		r.Take(uint64(r.Len()))
		if r.Finish() != nil {
			end = binary.BigEndian.Uint64(p.Blocks[8*block+8:])
		}
		table = binary.BigEndian.AppendUint64(table, end)
	}
	return table
}

// SameLayout reports whether two headers put a chunk, and the words before it, in the same places.
func (x *Index) SameLayout(other *Index, chunk uint64) bool {
	return slices.Equal(x.slots[:chunk%Chunks+1], other.slots[:chunk%Chunks+1])
}

// Over returns the index that another file has if this header is its true one, with the
// words that a chunk may use. Copies mostly have the same layout, so one header can stand in for another.
func (x *Index) Over(chunk uint64, read func(Extent) ([]byte, error)) (*Index, error) {
	other := &Index{Words: make([]byte, len(x.Words)), Header: x.Header}
	own := x.slots[chunk%Chunks]
	for _, s := range x.slots {
		if s.wordCount == 0 || s.firstWord >= own.firstWord+own.wordCount {
			continue
		}
		words, err := read(Extent{int64(s.offset), int(s.wordCount) * wordLen})
		if err != nil {
			return nil, err
		}
		copy(other.Words[int(s.firstWord)*wordLen:], words)
	}
	return other, nil
}
