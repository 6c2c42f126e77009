package batch

import (
	"encoding/binary"
	"math/bits"

	"filippo.io/edwards25519"

	"meridian.example/cadastre/internal/batch/curve"
)

// An accumulator sums products as a plain integer in two's complement, so that a key
// pays for one reduction modulo the group order however often it signed. A product
// has up to 512 + 132 bits, which leaves 59 to spare.
type accumulator [11]uint64

// addProduct adds z times the little-endian number n, of 32 or 64 bytes.
func (a *accumulator) addProduct(z *curve.Weight, n []byte) {
	// Subtracting is adding to the complement: a - x = ^(^a + x).
	var flip uint64
	if z.Negative {
		flip = 1<<64 - 1
	}
	var owed0, owed1, owed2, carry uint64 // three words of the product still to be added
	words := min(len(n)/8, 8)
	for i := range words {
		word := binary.LittleEndian.Uint64(n[8*i : 8*i+8])
		high, low := bits.Mul64(word, z.Low)
		low, carry = bits.Add64(low, a[i]^flip, 0)
		high, _ = bits.Add64(high, 0, carry)
		low, carry = bits.Add64(low, owed0, 0)
		passed, _ := bits.Add64(high, 0, carry)
		a[i] = low ^ flip
		owed0, passed = multiplyAdd(word, z.High, owed1, passed)
		owed1, owed2 = multiplyAdd(word, z.Top, owed2, passed)
	}
	carry = 0
	for i := words; i < len(a); i++ {
		owed0, carry = bits.Add64(a[i]^flip, owed0, carry)
		a[i], owed0, owed1, owed2 = owed0^flip, owed1, owed2, 0
	}
}

// multiplyAdd returns ab + c + d, which always fits in two words.
func multiplyAdd(a, b, c, d uint64) (low, high uint64) {
	high, low = bits.Mul64(a, b)
	low, carry := bits.Add64(low, c, 0)
	high, _ = bits.Add64(high, 0, carry)
	low, carry = bits.Add64(low, d, 0)
	high, _ = bits.Add64(high, 0, carry)
	return low, high
}

func (a *accumulator) add(b *accumulator) {
	var carry uint64
	for i := range a {
		a[i], carry = bits.Add64(a[i], b[i], carry)
	}
}

func (a *accumulator) negate() {
	var borrow uint64
	for i := range a {
		a[i], borrow = bits.Sub64(0, a[i], borrow)
	}
}

// reduce returns the sum modulo the group order.
func (a *accumulator) reduce() [32]byte {
	size, negative := *a, int64(a[len(a)-1]) < 0
	if negative {
		size.negate()
	}
	var wide [96]byte
	for i, word := range size {
		binary.LittleEndian.PutUint64(wide[8*i:], word)
	}
	var low, high edwards25519.Scalar
	_, _ = low.SetUniformBytes(wide[:64])    // fails only on a wrong length
	_, _ = high.SetCanonicalBytes(wide[64:]) // 192 bits are below the order
	low.MultiplyAdd(&high, twoTo512, &low)
	if negative {
		low.Negate(&low)
	}
	return [32]byte(low.Bytes())
}

var twoTo512 = func() *edwards25519.Scalar {
	twoTo256, _ := new(edwards25519.Scalar).SetUniformBytes((&[64]byte{32: 1})[:])
	return twoTo256.Multiply(twoTo256, twoTo256)
}()

// isCanonical reports whether s is below the group order, which is just over 2^252.
func isCanonical(s *[32]byte) bool {
	if s[31] < 0x10 {
		return true
	}
	_, err := new(edwards25519.Scalar).SetCanonicalBytes(s[:])
	return err == nil
}
