package segment

import (
	"bytes"
	"encoding/binary"
	"io"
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
	Header
	// Words is the dictionary.
	Words []byte
}

func wordCount(slots *[Chunks]slot) (count uint32) {
	for _, s := range slots {
		count = max(count, s.firstWord+s.wordCount)
	}
	return count
}

// OpenIndex returns the index of segment n in dir as ReadIndex takes it, and its
// length. It reads the file as it goes, so a slow reader holds no memory.
func OpenIndex(dir string, n uint64) (index io.Reader, length int, file io.Closer, err error) {
	f, err := open(dir, n)
	if err != nil {
		return nil, 0, nil, err
	}
	head := appendHeader(binary.BigEndian.AppendUint64(nil, uint64(f.info.Size())), n, &f.slots)
	parts := []io.Reader{bytes.NewReader(head)}
	length = len(head)
	for _, s := range f.slots {
		parts = append(parts, io.NewSectionReader(f, int64(s.offset), int64(s.wordCount)*wordLen))
		length += int(s.wordCount) * wordLen
	}
	return io.MultiReader(parts...), length, f, nil
}

// ReadIndex reads an index, and no further.
func ReadIndex(r io.Reader) (*Index, error) {
	var head [8 + headerLen]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return nil, err
	}
	header, err := parseIndexHeader(head[8:], binary.BigEndian.Uint64(head[:]))
	if err != nil {
		return nil, err
	}
	x, _ := header.NewIndex(nil)
	for _, s := range header.slots {
		if _, err := io.ReadFull(r, x.Words[int(s.firstWord)*wordLen:][:int(s.wordCount)*wordLen]); err != nil {
			return nil, err
		}
	}
	return x, nil
}

// Packed returns a chunk, given the bytes that Locate named. It aliases them.
func (x *Index) Packed(chunk uint64, b []byte) Packed {
	s := x.slots[chunk%Chunks]
	return Packed{Words: s.wordsIn(x.Words), Tiles: b[:tilesLen], Blocks: b[tilesLen:]}
}

// IsSegmentOrHints reports whether a file begins as one of those does.
func IsSegmentOrHints(f io.ReaderAt) bool {
	var start [len(magic)]byte
	_, _ = f.ReadAt(start[:], 0) // what is not read stays zero
	return string(start[:]) == magic || string(start[:len(hintsMagic)]) == hintsMagic
}
