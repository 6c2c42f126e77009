package trie

import (
	"cmp"
	"encoding/binary"
	"math/bits"
)

// MaxKeyBits is the length of the longest key.
const MaxKeyBits = 8 * maxKeyBytes

const maxKeyBytes = 96

// A Key is the first Bits bits of Bytes, most significant bit first. Any
// further bits of Bytes are ignored. In a key that the trie returns they are
// zero, and Bytes must not be modified.
type Key struct {
	Bytes []byte
	Bits  int
}

// Whole returns the key made of all the bits of b.
func Whole(b []byte) Key { return Key{b, 8 * len(b)} }

// HasPrefix reports whether k starts with p.
func (k Key) HasPrefix(p Key) bool { return common(k, p, 0) == p.Bits }

// Compare orders keys as a walk meets them: a key comes before its extensions,
// and a 0 bit before a 1 bit.
func (k Key) Compare(o Key) int {
	c := common(k, o, 0)
	if c == k.Bits || c == o.Bits {
		return cmp.Compare(k.Bits, o.Bits)
	}
	return k.bit(c) - o.bit(c)
}

func (k Key) bit(i int) int { return int(k.Bytes[i>>3]>>(7-i&7)) & 1 }

// common returns the length of the longest common prefix of a and b, which are
// known to agree on their first from bits.
func common(a, b Key, from int) int {
	end := min(a.Bits, b.Bits)
	if from >= end {
		return end
	}
	i := from >> 3
	for ; i<<3+64 <= end; i += 8 {
		if x := binary.BigEndian.Uint64(a.Bytes[i:]) ^ binary.BigEndian.Uint64(b.Bytes[i:]); x != 0 {
			return i<<3 + bits.LeadingZeros64(x)
		}
	}
	for ; i<<3 < end; i++ {
		if x := a.Bytes[i] ^ b.Bytes[i]; x != 0 {
			return min(end, i<<3+bits.LeadingZeros8(x))
		}
	}
	return end
}

func byteLen(bits int) int { return (bits + 7) >> 3 }

// appendTo appends the key's bytes with the unused bits cleared.
func (k Key) appendTo(dst []byte) []byte {
	dst = append(dst, k.Bytes[:byteLen(k.Bits)]...)
	if r := k.Bits & 7; r != 0 {
		dst[len(dst)-1] &= 0xff << (8 - r)
	}
	return dst
}

// clean reports whether k has no spare bytes and no spare bits set.
func (k Key) clean() bool {
	spare := -k.Bits & 7
	return len(k.Bytes) == byteLen(k.Bits) && (spare == 0 || k.Bytes[len(k.Bytes)-1]&(1<<spare-1) == 0)
}
