package codec

import (
	"encoding/binary"
	"math/bits"
)

// The functions here are for loops that handle every entry of a log.

// Uints reads varints into values until either ends or one fails, and returns their number.
func Uints[T uint32 | uint64](values []T, b []byte) int {
	at := 0
	for i := range values {
		if at+8 <= len(b) {
			w := binary.LittleEndian.Uint64(b[at : at+8])
			v, n := shortVarint(w)
			// Only the number 0 may end in a zero byte.
			if n <= 8 && (v|1)>>((7*n-7)&63) != 0 {
				values[i], at = T(v), at+n
				continue
			}
		}
		v, next := UintAt(b, at)
		if next > len(b) {
			return i
		}
		values[i], at = T(v), next
	}
	return len(values)
}

// PutUint writes v as a varint and returns its length. It may also write past that.
func PutUint(b *[16]byte, v uint64) uint8 {
	// Spread the low 56 bits over eight bytes.
	w := v&0x0fffffff | v>>28&0x0fffffff<<32
	w = w&0x00003fff00003fff | w&0x0fffc0000fffc000<<2
	w = w&0x007f007f007f007f | w&0x3f803f803f803f80<<1
	if v < 1<<56 {
		last := uint(bits.Len64(w|1)-1) &^ 7 // the first bit of the last byte
		binary.LittleEndian.PutUint64(b[:], w|highBits&(1<<(last&63)-1))
		return uint8(last/8 + 1)
	}
	binary.LittleEndian.PutUint64(b[:], w|highBits)
	b[8], b[9] = byte(v>>56), 1
	return 9 + uint8(v>>63)
}

// Copy32 copies 32 bytes that do not overlap. The compiler would call a function
// for one piece of that size, but not for two of 16.
func Copy32(to, from []byte) {
	t, f := (*[32]byte)(to), (*[32]byte)(from)
	*(*[16]byte)(t[:]) = [16]byte(f[:])
	*(*[16]byte)(t[16:]) = [16]byte(f[16:])
}

// Equal32 compares the first 32 bytes of a and b, without a call.
func Equal32(a, b []byte) bool {
	x, y := (*[32]byte)(a), (*[32]byte)(b)
	return [16]byte(x[:]) == [16]byte(y[:]) && [16]byte(x[16:]) == [16]byte(y[16:])
}
