package segment

import (
	"fmt"
	"math"
	"slices"

	"meridian.example/cadastre/internal/crypto/merkle"
)

// HeaderLen is the length of a segment's header, with which its file begins.
const HeaderLen = headerLen

// A Header says where a segment has its chunks and its words. It takes under a kilobyte, where an
// Index takes megabytes. Copies that have the same chunks mostly have equal headers, and equal files.
type Header struct{ slots [Chunks]slot }

// ParseHeader reads the start of a file of unknown length.
func ParseHeader(b []byte) (Header, error) { return parseIndexHeader(b, math.MaxUint64) }

// parseIndexHeader refuses a header whose dictionary is too large for an Index.
func parseIndexHeader(b []byte, fileSize uint64) (Header, error) {
	slots, err := parseHeader(b, fileSize&(1<<62-1)) // so that offsets cannot overflow
	sent := 0
	for _, s := range slots {
		sent += int(s.wordCount)
	}
	if count := max(sent, int(wordCount(&slots))); count > maxIndexWords {
		return Header{}, fmt.Errorf("a dictionary of %d words is too large for an index: %w", count, ErrAbsent)
	}
	return Header{slots}, err
}

// Locate finds a chunk that claims this hash, and has at most MaxPacked bytes.
func (h *Header) Locate(chunk uint64, root merkle.Hash) (Extent, bool) {
	s := h.slots[chunk%Chunks]
	end := s.offset + s.length
	if s.offset == 0 || s.root != root || end < s.blocks() || s.length > MaxPacked {
		return Extent{}, false
	}
	return Extent{int64(s.tiles()), int(end - s.tiles())}, true
}

// Claims reports whether Locate finds a chunk.
func (h *Header) Claims(chunk uint64, root merkle.Hash) bool {
	_, ok := h.Locate(chunk, root)
	return ok
}

// A WordsPart is some of an Index's Words, and where the file has them.
type WordsPart struct {
	Words  []byte
	Offset int64
}

// NewIndex returns the file's index, and the parts of its dictionary that the caller must read in. They do not
// overlap. known is a guess at how the dictionary starts, which is taken if it ends where a chunk's words do.
func (h *Header) NewIndex(known []byte) (x *Index, unread []WordsPart) {
	x = &Index{*h, make([]byte, int(wordCount(&h.slots))*wordLen)}
	end := func(s slot) int { return int(s.firstWord+s.wordCount) * wordLen }
	filled := 0
	if slices.ContainsFunc(h.slots[:], func(s slot) bool { return end(s) == min(len(known), len(x.Words)) }) {
		filled = copy(x.Words, known)
	}
	for _, s := range slices.SortedFunc(slices.Values(h.slots[:]), func(a, b slot) int { return int(a.firstWord) - int(b.firstWord) }) {
		start := int(s.firstWord) * wordLen
		if from := max(start, filled); from < end(s) {
			unread = append(unread, WordsPart{x.Words[from:end(s)], int64(s.offset) + int64(from-start)})
			filled = end(s)
		}
	}
	return x, unread
}
