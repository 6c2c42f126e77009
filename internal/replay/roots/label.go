package roots

import "encoding/binary"

// longestKey is in bytes, and shortBits is the longest key that a label holds itself.
const longestKey, shortBits = 96, 64

// A label is a node's key, whose spare bits are zero.
type label struct {
	// bytes are a short key, or else where a long one begins among some keys.
	bytes [8]byte
	bits  uint16
}

// keys are long ones, end to end.
type keys []byte

func shortLabel(word uint64, length int) (l label) {
	binary.BigEndian.PutUint64(l.bytes[:], word&^(^uint64(0)>>length))
	l.bits = uint16(length)
	return l
}

// add returns the label of the first bits of a key.
func (long *keys) add(key []byte, length int) label {
	if length <= shortBits {
		return shortLabel(wordOf(key, 0), length)
	}
	l := label{bits: uint16(length)}
	binary.LittleEndian.PutUint64(l.bytes[:], uint64(len(*long)))
	if *long = append(*long, key[:(length+7)/8]...); length%8 != 0 {
		(*long)[len(*long)-1] &= 0xff << (8 - length%8)
	}
	return l
}

// copyOf returns a label for these keys, given one for others.
func (long *keys) copyOf(l *label, from keys) label {
	if l.bits <= shortBits {
		return *l
	}
	return long.add(l.longKey(from), int(l.bits))
}

func (l *label) longKey(long keys) []byte {
	return long[binary.LittleEndian.Uint64(l.bytes[:]):][:(l.bits+7)/8]
}

// word returns the nth eight bytes of the key.
func (l *label) word(long keys, n int) uint64 {
	switch {
	case l.bits > shortBits:
		return wordOf(l.longKey(long), n)
	case n > 0:
		return 0
	}
	return binary.BigEndian.Uint64(l.bytes[:])
}

func (l *label) bit(long keys, n int) int { return int(l.word(long, n/64) >> (63 - n%64) & 1) }

func wordOf(key []byte, n int) uint64 {
	if len(key) >= 8*n+8 {
		return binary.BigEndian.Uint64(key[8*n:])
	}
	var b [8]byte
	copy(b[:], key[min(8*n, len(key)):])
	return binary.BigEndian.Uint64(b[:])
}
