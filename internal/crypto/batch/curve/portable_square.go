package curve

import (
	"encoding/binary"
	"math/bits"
)

// square is two fifths of the portable path's work, and so short that CIRCL's, with
// a call into assembly for each element, is slower.
func (z *portable) square(a *portable) {
	for i := range z {
		a, z := &a[i], &z[i]
		a0, a1 := binary.LittleEndian.Uint64(a[0:]), binary.LittleEndian.Uint64(a[8:])
		a2, a3 := binary.LittleEndian.Uint64(a[16:]), binary.LittleEndian.Uint64(a[24:])

		// The products of different words, summed and doubled, and then the squares.
		h01, r1 := bits.Mul64(a0, a1)
		h02, l02 := bits.Mul64(a0, a2)
		h03, l03 := bits.Mul64(a0, a3)
		h13, l13 := bits.Mul64(a1, a3)
		h23, l23 := bits.Mul64(a2, a3)
		r2, c := bits.Add64(h01, l02, 0)
		r3, c := bits.Add64(h02, l03, c)
		r4, c := bits.Add64(h03, l13, c)
		r5, c := bits.Add64(h13, l23, c)
		r6, _ := bits.Add64(h23, 0, c)
		h12, l12 := bits.Mul64(a1, a2)
		r3, c = bits.Add64(r3, l12, 0)
		r4, c = bits.Add64(r4, h12, c)
		r5, c = bits.Add64(r5, 0, c)
		r6, _ = bits.Add64(r6, 0, c)
		r1, c = bits.Add64(r1, r1, 0)
		r2, c = bits.Add64(r2, r2, c)
		r3, c = bits.Add64(r3, r3, c)
		r4, c = bits.Add64(r4, r4, c)
		r5, c = bits.Add64(r5, r5, c)
		r6, c = bits.Add64(r6, r6, c)
		r7, _ := bits.Add64(0, 0, c)
		h0, r0 := bits.Mul64(a0, a0)
		h1, l1 := bits.Mul64(a1, a1)
		h2, l2 := bits.Mul64(a2, a2)
		h3, l3 := bits.Mul64(a3, a3)
		r1, c = bits.Add64(r1, h0, 0)
		r2, c = bits.Add64(r2, l1, c)
		r3, c = bits.Add64(r3, h1, c)
		r4, c = bits.Add64(r4, l2, c)
		r5, c = bits.Add64(r5, h2, c)
		r6, c = bits.Add64(r6, l3, c)
		r7, _ = bits.Add64(r7, h3, c)

		// 2^256 is 38, and 2^255 is 19. With bit 255 cleared, the last sum cannot overflow.
		h4, l4 := bits.Mul64(r4, 38)
		h5, l5 := bits.Mul64(r5, 38)
		h6, l6 := bits.Mul64(r6, 38)
		h7, l7 := bits.Mul64(r7, 38)
		r0, c = bits.Add64(r0, l4, 0)
		r1, c = bits.Add64(r1, l5, c)
		r2, c = bits.Add64(r2, l6, c)
		r3, c = bits.Add64(r3, l7, c)
		h7, _ = bits.Add64(h7, 0, c)
		top := h7<<1 | r3>>63
		r0, c = bits.Add64(r0, 19*top, 0)
		r1, c = bits.Add64(r1, h4, c)
		r2, c = bits.Add64(r2, h5, c)
		r3, _ = bits.Add64(r3&(1<<63-1), h6, c)
		binary.LittleEndian.PutUint64(z[0:], r0)
		binary.LittleEndian.PutUint64(z[8:], r1)
		binary.LittleEndian.PutUint64(z[16:], r2)
		binary.LittleEndian.PutUint64(z[24:], r3)
	}
}
