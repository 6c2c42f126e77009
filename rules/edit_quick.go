package rules

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"meridian.example/cadastre/entry"
)

// Nine changes in ten give a short value to a field, with a stamp that has seen
// more of the log than the field's. A replay spends most of its time on records here, so this passes
// over what it need not decode, and has few branches on lengths. Editor.edited is the definition.

// slack is how far past a cell's end it may be read, or its successor written.
const slack = 32

// editQuickly is edited for such a change to a live cell. For any other it reports false, and e.cells keeps its length.
func (e *Editor) editQuickly(old Cell, edits entry.Fields, stamp entry.Stamp, w Write) bool {
	if !old.Live() || w.Order || max(stamp.Seen, stamp.Seq, w.Index) >= 1<<56 {
		return false
	}
	in := []byte(old)
	if cap(in) < len(in)+slack {
		e.out = append(slices.Grow(e.out[:0], len(old)+slack), old...)
		in = e.out
	}
	in = in[:len(in)+slack]
	// A row is longer than its edit by a stamp, and an edit has at least three bytes.
	out, put := slices.Grow(e.cells, len(old)+7*len(edits)+slack), len(e.cells)
	e.cells, out = out, out[:cap(out)]

	floorSeen, floorEnd := seenAt(in, 1)
	if floorSeen >= stamp.Seen {
		return false
	}
	*(*[slack]byte)(out[put:]) = [slack]byte(in)
	out[put] &^= cellOrder
	put = putShort(out, put+floorEnd, w.Index)
	binary.BigEndian.PutUint32(out[put:], w.Signer)
	put += 4

	at := varintEnd(in, floorEnd) + 4
	for len(edits) > 0 {
		nameEnd := 1 + int(edits[0])
		if edits[0] >= 0x80 || edits[nameEnd] >= 0x80 {
			return false
		}
		row, stampAt := findShort(in, at, len(old), edits[:nameEnd])
		seen, end := uint64(0), row
		if stampAt > 0 {
			seen, end = seenAt(in, stampAt)
		}
		if row == 0 || seen >= stamp.Seen {
			return false
		}
		size := nameEnd + 1 + int(edits[nameEnd])
		put += copy(out[put:], in[at:row])
		put += copy(out[put:], edits[:size])
		put = putShort(out, putShort(out, put, stamp.Seen), stamp.Seq)
		at, edits = end, edits[size:]
	}
	e.cells = out[:put+copy(out[put:], in[at:len(old)])]
	return true
}

// findShort returns where the row of a name, with its length, begins and has its stamp. If there is
// none from at up to end, it returns where that would go, and 0. It returns zeros if it meets a long value.
func findShort(in []byte, at, end int, name []byte) (row, stampAt int) {
	for at < end {
		valueAt := at + 1 + int(in[at])
		if in[at] >= 0x80 || in[valueAt] >= 0x80 {
			return 0, 0
		}
		stampAt = valueAt + 1 + int(in[valueAt])
		if in[at+1] >= name[1] {
			switch bytes.Compare(in[at+1:valueAt], name[1:]) {
			case 0:
				return at, stampAt
			case 1:
				return at, 0
			}
		}
		at = varintEnd(in, varintEnd(in, stampAt))
	}
	return at, 0
}

// varintEnd returns where the varint at some place ends. Only one of over 8 bytes takes a branch.
func varintEnd(in []byte, at int) int {
	const highBits = 0x8080808080808080
	ends := ^binary.LittleEndian.Uint64(in[at:at+8]) & highBits
	if ends == 0 {
		return at + 9 + int(in[at+8]>>7)
	}
	return at + bits.TrailingZeros64(ends)>>3 + 1
}

// seenAt returns where a stamp ends, and its Seen, or 2^56 or more if it is.
func seenAt(in []byte, at int) (seen uint64, end int) {
	length := uint(varintEnd(in, at) - at)
	v := binary.LittleEndian.Uint64(in[at:at+8]) & (1<<(8*length) - 1)
	v = v&0x007f007f007f007f | v&0x7f007f007f007f00>>1
	v = v&0x00003fff00003fff | v&0x3fff00003fff0000>>2
	return v&0x0fffffff | v>>32<<28 | uint64((length-1)/8)<<56, varintEnd(in, at+int(length))
}

// putShort writes a number below 2^56 as a varint, and returns where that ends. It may write up to 8 bytes.
func putShort(out []byte, at int, v uint64) int {
	length := (bits.Len64(v|1)*9 + 64) >> 6 // a seventh, rounded up
	v = v&0x0fffffff | v>>28<<32
	v = v&0x00003fff00003fff | v&0x0fffc0000fffc000<<2
	v = v&0x007f007f007f007f | v&0x3f803f803f803f80<<1
	binary.LittleEndian.PutUint64(out[at:at+8], v|0x0080808080808080>>(-8*length&63))
	return at + length
}
