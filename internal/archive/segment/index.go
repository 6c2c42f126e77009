package segment

import (
	"encoding/binary"
	"fmt"
	"io"

	"meridian.example/cadastre/internal/merkle"
)

// maxIndexWords bounds the dictionary of an Index at 16 MiB, eight times the usual
// size. A reader holds dozens at once, from copies that may be hostile.
const maxIndexWords = 1 << 18

// An Extent is a range of a file's bytes.
type Extent struct {
	Offset int64
	Length int
}

// An Index is a segment's header and dictionary. With it, each chunk takes one read.
type Index struct {
	// Words is the dictionary.
	Words []byte
	// Size is the length of the file.
	Size  uint64
	slots [Chunks]slot
}

func wordCount(slots *[Chunks]slot) (count uint32) {
	for _, s := range slots {
		count = max(count, s.firstWord+s.wordCount)
	}
	return count
}

func checkIndexable(slots *[Chunks]slot) error {
	if count := wordCount(slots); count > maxIndexWords {
		return fmt.Errorf("a dictionary of %d words is too large for an index: %w", count, ErrAbsent)
	}
	return nil
}

// LoadIndex reads the index of segment n in dir.
func LoadIndex(dir string, n uint64) (*Index, error) {
	f, err := open(dir, n)
	if err != nil {
		return nil, err
	}
	defer f.close()
	if err := checkIndexable(&f.slots); err != nil {
		return nil, err
	}
	return &Index{f.readWords(), uint64(f.info.Size()), f.slots}, nil
}

// Head returns what comes before the Words when the index of segment n is sent.
func (x *Index) Head(n uint64) []byte {
	return appendHeader(binary.BigEndian.AppendUint64(nil, x.Size), n, &x.slots)
}

// ReadIndex reads an index's Head and Words, and no further.
func ReadIndex(r io.Reader) (*Index, error) {
	var head [8 + headerLen]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return nil, err
	}
	x := &Index{Size: binary.BigEndian.Uint64(head[:]) & (1<<62 - 1)} // so that offsets cannot overflow
	var err error
	if x.slots, err = parseHeader(head[8:], x.Size); err != nil {
		return nil, err
	}
	if err := checkIndexable(&x.slots); err != nil {
		return nil, err
	}
	x.Words = make([]byte, int(wordCount(&x.slots))*wordLen)
	_, err = io.ReadFull(r, x.Words)
	return x, err
}

// Roots returns the hashes that the file claims for its chunks, and which it holds.
func (x *Index) Roots() (roots [Chunks]merkle.Hash, held [Chunks]bool) {
	for i, s := range x.slots {
		roots[i], held[i] = s.root, s.offset != 0
	}
	return roots, held
}

// Locate finds a chunk that claims this hash, and has at most MaxPacked bytes.
func (x *Index) Locate(chunk uint64, root merkle.Hash) (Extent, bool) {
	s := x.slots[chunk%Chunks]
	end := s.offset + s.length
	if s.offset == 0 || s.root != root || end < s.blocks() || s.length > MaxPacked {
		return Extent{}, false
	}
	return Extent{int64(s.tiles()), int(end - s.tiles())}, true
}

// Packed returns a chunk, given the bytes that Locate named. It aliases them.
func (x *Index) Packed(chunk uint64, b []byte) Packed {
	s := x.slots[chunk%Chunks]
	return Packed{Words: x.Words[:int(s.firstWord+s.wordCount)*wordLen], Tiles: b[:tilesLen], Blocks: b[tilesLen:]}
}

// IsSegmentOrHints reports whether a file begins as one of those does.
func IsSegmentOrHints(f io.ReaderAt) bool {
	var start [len(magic)]byte
	_, _ = f.ReadAt(start[:], 0) // what is not read stays zero
	return string(start[:]) == magic || string(start[:len(hintsMagic)]) == hintsMagic
}
