package segment

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/internal/crypto/merkle"
)

// MaxPacked is the size of the largest chunk that Pack reads.
const MaxPacked = 64 << 20

// Packed is one chunk as it is stored, in memory, with all that it takes to
// decode it. The same bytes always decode to the same entries, on any machine.
type Packed struct {
	// Words is the part of the segment's dictionary that the chunk may use. It is shared.
	Words []byte
	// Blocks is the block table and the blocks.
	Blocks []byte
	// Tiles is the hashes that the chunk claims for its tiles. Decoding does not need them.
	Tiles []byte
	// Hints are for package batch. They may be absent, false, or from another copy.
	Hints []byte
	// HintsFailed is for whoever used the hints to set, so that the next come from elsewhere.
	HintsFailed bool
}

// Pack reads a chunk into p, reusing its memory, if the chunk claims this root.
func (d *Dir) Pack(chunk uint64, root merkle.Hash, p *Packed) error {
	f, s, err := d.openChunk(chunk)
	if err != nil {
		return err
	}
	defer f.close()
	end := s.offset + s.length
	if s.root != root || end < s.blocks() || s.length > MaxPacked {
		return fmt.Errorf("%s: chunk %d is another, or too large", f.Name(), chunk)
	}
	words, err := d.words(f)
	if err != nil {
		return err
	}
	p.Words = s.wordsIn(words)
	p.Blocks = slices.Grow(p.Blocks[:0], int(end-s.table()))[:end-s.table()]
	_, err = f.ReadAt(p.Blocks, int64(s.table()))
	return err
}

// Decode returns all ChunkSize entries, valid until buf is next used, or fails.
func (p *Packed) Decode(buf *Buffer) ([][]byte, error) {
	defer func(own []byte) { buf.stored = own }(buf.stored)
	entries := buf.Reset(ChunkSize)
	for i := range blockCount {
		if buf.Full() {
			return nil, ErrLimit
		}
		var err error
		if buf.stored, err = blockAt(p.Blocks, i); err != nil {
			return nil, err
		}
		if err := decodeStrictly(buf, p.Words, 0, entries[i*BlockSize:][:BlockSize]); err != nil {
			return nil, err
		}
	}
	if slices.ContainsFunc(entries, func(e []byte) bool { return e == nil }) {
		return nil, ErrAbsent
	}
	return entries, nil
}

// ProveTiles reports whether the entries that p decodes to have this hash. If so, it
// makes p.Tiles true too.
func (p *Packed) ProveTiles(entries [][]byte, root merkle.Hash) bool {
	tiles := appendTiles(nil, HashTiles(entries, 0, nil))
	if rootOfTiles(tiles) != root {
		return false
	}
	p.Tiles = tiles
	return true
}

func appendTiles(b []byte, tiles []merkle.Hash) []byte {
	for _, h := range tiles {
		b = append(b, h[:]...)
	}
	return b
}

func rootOfTiles(b []byte) merkle.Hash {
	if len(b) != tilesLen {
		return merkle.Hash{}
	}
	return parseTiles(b).root()
}

func parseTiles(b []byte) *hashRow {
	var tiles hashRow
	for i := range min(len(tiles), len(b)/32) {
		tiles[i] = merkle.Hash(b[i*32:])
	}
	return &tiles
}
