package bases

import (
	"fmt"

	"meridian.example/cadastre/entry"
)

// Two thirds of a log are signatures. A base of version 2 says of the chunks just before its end that all their signatures hold, and what their
// hashes are without them. A check whose ruling reaches behind that base cannot start there, but can fetch those chunks *bare*.

// ChunkSize is how many entries one bare hash covers.
const ChunkSize = 1 << 16

// StretchOf returns the numbers of the whole chunks that a base of this size lists: those since the multiple of Stride before it.
func StretchOf(size uint64) (first, end uint64) {
	return (max(size, 1) - 1) / Stride * (Stride / ChunkSize), size / ChunkSize
}

// BareHash returns what the base lists for the nth chunk of the log, which is zero if that must be read whole. It reports false if it lists nothing.
func (b *Base) BareHash(n uint64) (_ entry.Hash, isListed bool) {
	first, _ := StretchOf(b.Tree.Size)
	if n < first || n-first >= uint64(len(b.Bare)) {
		return entry.Hash{}, false
	}
	return b.Bare[n-first], true
}

// WithoutStretch returns the same base in version 1.
func (b *Base) WithoutStretch() *Base {
	plain := *b
	plain.Bare = nil
	return &plain
}

func (b *Base) checkStretch() error {
	if first, end := StretchOf(b.Tree.Size); len(b.Bare) > 0 && uint64(len(b.Bare)) != end-first {
		return fmt.Errorf("it lists %d bare chunks, and its stretch has %d", len(b.Bare), end-first)
	}
	return nil
}
