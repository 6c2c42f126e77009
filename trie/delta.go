package trie

import (
	"encoding/binary"
	"math/bits"
)

// A delta gives some bytes in terms of older ones. Each step has a count of new bytes and those, and then
// the count and the offset of old ones. All three are uvarints. S2 with a dictionary does as well, but
// leaves 32 KiB of garbage for each stored node.

const (
	leastMatch = 8
	matchBits  = 12
)

func word(b []byte) uint64 { return binary.LittleEndian.Uint64(b) }

func matchSlot(b []byte) uint64 { return word(b) * 0x9e3779b97f4a7c15 >> (64 - matchBits) }

// appendDelta appends the delta that gives wanted from old, which has under 64 KiB.
func appendDelta(b, old, wanted []byte) []byte {
	var places [1 << matchBits]uint16
	done, indexed := 0, 0
	step := func(start, count, from int) {
		b = append(binary.AppendUvarint(b, uint64(start-done)), wanted[done:start]...)
		b, done = binary.AppendUvarint(binary.AppendUvarint(b, uint64(count)), uint64(from)), start+count
	}
	// Most of old is copied in order, in long runs, and to index those took longer than to hash them. So the index
	// begins where the last one ended, in old and in wanted, and reaches further the longer the two are out of step.
	const longRun = 48
	inOld, inWanted := 0, 0
	for at := 0; at+leastMatch <= len(wanted) && len(old) >= leastMatch; at = max(at+1, done) {
		for end := min(inOld+2*(at-inWanted)+leastMatch, len(old)-leastMatch); indexed <= end; indexed += 2 {
			places[matchSlot(old[indexed:])] = uint16(indexed)
		}
		from := int(places[matchSlot(wanted[at:])])
		if word(old[from:]) != word(wanted[at:]) {
			continue
		}
		count := sameBytes(old[from:], wanted[at:])
		for ; at > done && from > 0 && old[from-1] == wanted[at-1]; count++ {
			at, from = at-1, from-1
		}
		if step(at, count, from); count >= longRun && from+count > inOld {
			inOld, inWanted, indexed = from+count, done, max(indexed, from+count)
		}
	}
	step(len(wanted), 0, 0)
	return b
}

func sameBytes(a, b []byte) (n int) {
	limit := min(len(a), len(b))
	for ; n+8 <= limit; n += 8 {
		if differing := word(a[n:n+8]) ^ word(b[n:n+8]); differing != 0 {
			return n + bits.TrailingZeros64(differing)/8
		}
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

// appendUndelta appends what a delta gives, and reports whether that is exactly size bytes.
func appendUndelta(b, old, delta []byte, size int) ([]byte, bool) {
	end := len(b) + size
	next := func(most int) (int, bool) {
		value, n := binary.Uvarint(delta)
		delta = delta[max(n, 0):]
		return int(value), n > 0 && value <= uint64(most)
	}
	for len(delta) > 0 {
		fresh, ok := next(end - len(b))
		if !ok || fresh > len(delta) {
			return b, false
		}
		b, delta = append(b, delta[:fresh]...), delta[fresh:]
		count, countFits := next(end - len(b))
		from, fromFits := next(len(old))
		if !countFits || !fromFits || count > len(old)-from {
			return b, false
		}
		b = append(b, old[from:from+count]...)
	}
	return b, len(b) == end
}
