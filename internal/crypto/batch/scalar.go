package batch

import (
	"encoding/binary"
	"math/bits"

	"filippo.io/edwards25519"

	"meridian.example/cadastre/internal/crypto/batch/curve"
)

// An accumulator sums products as plain integers, so that a key pays for one reduction
// modulo the group order however often it signed. Its value is low + 2^256 high.
// Keeping the two apart saves carrying from one through the other.
type accumulator struct{ low, high partialSum }

// A partialSum is in two's complement. A product has 256 + 131 bits, which leaves 60 to spare.
type partialSum [7]uint64

// addProduct adds z times the little-endian number n, of 32 or 64 bytes.
func (a *accumulator) addProduct(z *curve.Weight, n []byte) {
	a.low.addProduct(z, (*[32]byte)(n))
	if len(n) > 32 {
		a.high.addProduct(z, (*[32]byte)(n[32:]))
	}
}

func (a *partialSum) addProduct(z *curve.Weight, n *[32]byte) {
	// Each row is n times a word of z. Its low halves and its high halves are added
	// in separate chains, as a multiplication would break a chain of carries.
	h0, p0 := bits.Mul64(word(n, 0), z.Low)
	h1, l1 := bits.Mul64(word(n, 1), z.Low)
	h2, l2 := bits.Mul64(word(n, 2), z.Low)
	h3, l3 := bits.Mul64(word(n, 3), z.Low)
	p1, c := bits.Add64(h0, l1, 0)
	p2, c := bits.Add64(h1, l2, c)
	p3, c := bits.Add64(h2, l3, c)
	p4, _ := bits.Add64(h3, 0, c)

	h0, l0 := bits.Mul64(word(n, 0), z.High)
	h1, l1 = bits.Mul64(word(n, 1), z.High)
	h2, l2 = bits.Mul64(word(n, 2), z.High)
	h3, l3 = bits.Mul64(word(n, 3), z.High)
	p1, c = bits.Add64(p1, l0, 0)
	p2, c = bits.Add64(p2, l1, c)
	p3, c = bits.Add64(p3, l2, c)
	p4, c = bits.Add64(p4, l3, c)
	p5, _ := bits.Add64(h3, 0, c)
	p2, c = bits.Add64(p2, h0, 0)
	p3, c = bits.Add64(p3, h1, c)
	p4, c = bits.Add64(p4, h2, c)
	p5, _ = bits.Add64(p5, 0, c)

	var p6 uint64
	if z.Top != 0 { // about once in twelve
		h0, l0 = bits.Mul64(word(n, 0), z.Top)
		h1, l1 = bits.Mul64(word(n, 1), z.Top)
		h2, l2 = bits.Mul64(word(n, 2), z.Top)
		h3, l3 = bits.Mul64(word(n, 3), z.Top)
		p2, c = bits.Add64(p2, l0, 0)
		p3, c = bits.Add64(p3, l1, c)
		p4, c = bits.Add64(p4, l2, c)
		p5, c = bits.Add64(p5, l3, c)
		p6, _ = bits.Add64(h3, 0, c)
		p3, c = bits.Add64(p3, h0, 0)
		p4, c = bits.Add64(p4, h1, c)
		p5, c = bits.Add64(p5, h2, c)
		p6, _ = bits.Add64(p6, 0, c)
	}

	// Signs are random, so a branch would be mispredicted. -p is ^p + 1.
	var negative uint64
	if z.Negative {
		negative = 1
	}
	flip := -negative
	p0, p1, p2, p3, p4, p5, p6 = p0^flip, p1^flip, p2^flip, p3^flip, p4^flip, p5^flip, p6^flip
	a[0], c = bits.Add64(p0, a[0], negative)
	a[1], c = bits.Add64(p1, a[1], c)
	a[2], c = bits.Add64(p2, a[2], c)
	a[3], c = bits.Add64(p3, a[3], c)
	a[4], c = bits.Add64(p4, a[4], c)
	a[5], c = bits.Add64(p5, a[5], c)
	a[6], _ = bits.Add64(p6, a[6], c)
}

func word(n *[32]byte, i int) uint64 { return binary.LittleEndian.Uint64(n[8*i:]) }

func (a *accumulator) add(b *accumulator) {
	a.low.add(&b.low)
	a.high.add(&b.high)
}

func (a *partialSum) add(b *partialSum) {
	var carry uint64
	for i := range a {
		a[i], carry = bits.Add64(a[i], b[i], carry)
	}
}

func (a *accumulator) negate() {
	a.low.negate()
	a.high.negate()
}

func (a *partialSum) negate() {
	var borrow uint64
	for i := range a {
		a[i], borrow = bits.Sub64(0, a[i], borrow)
	}
}

// The group order is 2^252 + c, so 2^252 is worth -c, and 2^256 is worth -16c.
var (
	order    = partialSum{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}
	twoTo256 = curve.Weight{Low: order[0] << 4, High: order[1]<<4 | order[0]>>60, Top: order[1] >> 60, Negative: true}
)

// reduce returns a number below 2^253 that equals the sum modulo the group order.
func (a *accumulator) reduce() [32]byte {
	high, sum := a.high, a.low
	high.shorten()
	sum.addProduct(&twoTo256, high.bytes())
	sum.shorten()
	return *sum.bytes()
}

// shorten brings a to between 0 and 2^253, and keeps it the same modulo the group order.
func (a *partialSum) shorten() {
	// Each fold takes 127 bits off the length: from 448 to 321, and then to 252 or
	// just past it, on either side of zero.
	for range 2 {
		over := partialSum{a[3]>>60 | a[4]<<4, a[4]>>60 | a[5]<<4, a[5]>>60 | a[6]<<4, uint64(int64(a[6]) >> 60)}
		minusC := curve.Weight{Low: order[0], High: order[1], Negative: true}
		if int64(a[6]) < 0 {
			over.negate()
			minusC.Negative = false
		}
		a[3], a[4], a[5], a[6] = a[3]&(1<<60-1), 0, 0, 0
		a.addProduct(&minusC, over.bytes())
	}
	if int64(a[6]) < 0 {
		a.add(&order)
	}
}

// bytes returns the low 256 bits.
func (a *partialSum) bytes() *[32]byte {
	var n [32]byte
	for i := range 4 {
		binary.LittleEndian.PutUint64(n[8*i:], a[i])
	}
	return &n
}

// isCanonical reports whether s is below the group order, which is just over 2^252.
func isCanonical(s *[32]byte) bool {
	if s[31] < 0x10 {
		return true
	}
	_, err := new(edwards25519.Scalar).SetCanonicalBytes(s[:])
	return err == nil
}
