package codec

import (
	"encoding/binary"
	"math/bits"
)

// The functions here read at an offset and return the next one, so a loop over
// them keeps its place in a register. A failure returns an offset past len(b),
// from which every later read fails too.

const highBits = 0x8080808080808080

// UintAt reads an unsigned varint in its shortest form.
func UintAt(b []byte, at int) (v uint64, next int) {
	if uint(at) >= uint(len(b)) {
		return 0, len(b) + 1
	}
	rest := b[at:]
	if rest[0] < 0x80 {
		return uint64(rest[0]), at + 1
	}
	var n int
	if len(rest) >= 8 {
		v, n = shortVarint(binary.LittleEndian.Uint64(rest))
	}
	if n == 0 || n > 8 {
		v, n = binary.Uvarint(rest)
	}
	if n <= 0 || rest[n-1] == 0 {
		return 0, len(b) + 1
	}
	return v, at + n
}

// shortVarint decodes the varint at the low end of w without a branch on its
// length, which is 9 if it does not end there.
func shortVarint(w uint64) (v uint64, n int) {
	ends := ^w & highBits
	v = w & (ends ^ (ends - 1)) &^ highBits
	v = v&0x007f007f007f007f | v&0x7f007f007f007f00>>1
	v = v&0x00003fff00003fff | v&0x3fff00003fff0000>>2
	return v&0x0fffffff | v>>32<<28, bits.TrailingZeros64(ends)>>3 + 1
}

// BytesAt finds the bytes after a varint length: they are b[start:next].
func BytesAt(b []byte, at int) (start, next int) {
	if at < len(b) && b[at] < 0x80 {
		return at + 1, at + 1 + int(b[at])
	}
	return longBytesAt(b, at)
}

func longBytesAt(b []byte, at int) (start, next int) {
	n, start := UintAt(b, at)
	return start, start + int(min(n, uint64(len(b))))
}

// SkipPairAt passes over two varints, and may not notice a needlessly long one.
func SkipPairAt(b []byte, at int) (next int) {
	if at+8 <= len(b) {
		ends := ^binary.LittleEndian.Uint64(b[at:]) & highBits
		if second := ends & (ends - 1); second != 0 {
			return at + bits.TrailingZeros64(second)>>3 + 1
		}
	}
	_, at = UintAt(b, at)
	_, at = UintAt(b, at)
	return at
}
