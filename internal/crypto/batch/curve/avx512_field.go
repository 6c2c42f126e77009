//go:build goexperiment.simd && amd64

package curve

import "simd/archsimd"

type (
	ints      = archsimd.Int64x8
	estimates = archsimd.Float64x8
)

// avx512 is the vector for a processor with AVX-512: five signed limbs, of which
// limb k counts 2^(51k) times. At looseness n, a limb's size is up to about n*2^51.
//
// Go offers only the low 64 bits of a product of integers. But the same product in
// floats gives the top 50 or so, and together they determine it. A column of a
// product is below 77*12*2^102 < 2^112, and rounding leaves its estimate within
// 2^62. So the estimate gives most of the carry, and what remains fits in a word.
type avx512 [5]ints

type wideConstants struct {
	nineteen, mask, half    ints
	roughNineteen, perCarry estimates
	evens, odds, low, high  archsimd.Uint64x8
	turns                   [turns]archsimd.Uint64x8
}

// wide is on the heap, where it starts on a cache line. A global may not.
var wide = func() *wideConstants {
	if !archsimd.X86.AVX512() {
		return nil
	}
	return newWideConstants()
}()

func newWideConstants() *wideConstants {
	c := new(wideConstants)
	c.nineteen, c.mask, c.half = archsimd.BroadcastInt64x8(19), archsimd.BroadcastInt64x8(1<<51-1), archsimd.BroadcastInt64x8(1<<50)
	c.roughNineteen, c.perCarry = archsimd.BroadcastFloat64x8(19), archsimd.BroadcastFloat64x8(0x1p-51)
	indexes := func(of func(lane uint64) uint64) archsimd.Uint64x8 {
		var v [lanes]uint64
		for lane := range v {
			v[lane] = of(uint64(lane))
		}
		return archsimd.LoadUint64x8(&v)
	}
	c.evens = indexes(func(i uint64) uint64 { return 2 * i })
	c.odds = indexes(func(i uint64) uint64 { return 2*i + 1 })
	c.low = indexes(func(i uint64) uint64 { return i/2 + i%2*8 })
	c.high = indexes(func(i uint64) uint64 { return 4 + i/2 + i%2*8 })
	for turn := range c.turns {
		c.turns[turn] = indexes(func(i uint64) uint64 { return (i - uint64(turn)) % turns })
	}
	archsimd.ClearAVXUpperBits()
	return c
}

func (z *avx512) add(a, b *avx512) {
	z[0], z[1], z[2], z[3], z[4] = a[0].Add(b[0]), a[1].Add(b[1]), a[2].Add(b[2]), a[3].Add(b[3]), a[4].Add(b[4])
}

func (z *avx512) butterfly(difference, a, b *avx512) {
	z[0], difference[0] = a[0].Add(b[0]), a[0].Sub(b[0])
	z[1], difference[1] = a[1].Add(b[1]), a[1].Sub(b[1])
	z[2], difference[2] = a[2].Add(b[2]), a[2].Sub(b[2])
	z[3], difference[3] = a[3].Add(b[3]), a[3].Sub(b[3])
	z[4], difference[4] = a[4].Add(b[4]), a[4].Sub(b[4])
}

// multiply finds the five columns side by side, a limb of a at a time, so that few
// instructions wait on each other. It keeps the estimated carries in z meanwhile.
//
// The rows have no helper, because the compiler orders instructions by their place in
// the source. Those of an inlined function would move, and overflow its 15 registers.
func (z *avx512) multiply(a, b *avx512) {
	c := wide
	wrap := c.roughNineteen
	y0, y1, y2, y3, y4 := b[0].ConvertToFloat64(), b[1].ConvertToFloat64(), b[2].ConvertToFloat64(), b[3].ConvertToFloat64(), b[4].ConvertToFloat64()
	x := a[0].ConvertToFloat64()
	e0, e1, e2, e3, e4 := y0.Mul(x), y1.Mul(x), y2.Mul(x), y3.Mul(x), y4.Mul(x)
	x, y4 = a[1].ConvertToFloat64(), y4.Mul(wrap)
	e1, e2, e3, e4, e0 = y0.MulAdd(x, e1), y1.MulAdd(x, e2), y2.MulAdd(x, e3), y3.MulAdd(x, e4), x.MulAdd(y4, e0)
	x, y3 = a[2].ConvertToFloat64(), y3.Mul(wrap)
	e2, e3, e4, e1, e0 = y0.MulAdd(x, e2), y1.MulAdd(x, e3), y2.MulAdd(x, e4), y4.MulAdd(x, e1), x.MulAdd(y3, e0)
	x, y2 = a[3].ConvertToFloat64(), y2.Mul(wrap)
	e3, e4, e2, e1, e0 = y0.MulAdd(x, e3), y1.MulAdd(x, e4), y4.MulAdd(x, e2), y3.MulAdd(x, e1), x.MulAdd(y2, e0)
	x, y1 = a[4].ConvertToFloat64(), y1.Mul(wrap)
	e4, e3, e2, e1, e0 = y0.MulAdd(x, e4), y4.MulAdd(x, e3), y3.MulAdd(x, e2), y2.MulAdd(x, e1), y1.MulAdd(x, e0)
	unit := c.perCarry
	e4, e3, e2, e1, e0 = e4.Mul(unit), e3.Mul(unit), e2.Mul(unit), e1.Mul(unit), e0.Mul(unit)
	z[4], z[3], z[2], z[1], z[0] = e4.ConvertToInt64(), e3.ConvertToInt64(), e2.ConvertToInt64(), e1.ConvertToInt64(), e0.ConvertToInt64()

	nineteen := c.nineteen
	n, b0, b1, b2, b3, b4 := a[0], b[0], b[1], b[2], b[3], b[4]
	l0, l1, l2, l3, l4 := b0.Mul(n), b1.Mul(n), b2.Mul(n), b3.Mul(n), b4.Mul(n)
	n, b4 = a[1], b4.Mul(nineteen)
	l1, l2, l3, l4, l0 = b0.Mul(n).Add(l1), b1.Mul(n).Add(l2), b2.Mul(n).Add(l3), b3.Mul(n).Add(l4), b4.Mul(n).Add(l0)
	n, b3 = a[2], b3.Mul(nineteen)
	l2, l3, l4, l1, l0 = b0.Mul(n).Add(l2), b1.Mul(n).Add(l3), b2.Mul(n).Add(l4), b4.Mul(n).Add(l1), b3.Mul(n).Add(l0)
	n, b2 = a[3], b2.Mul(nineteen)
	l3, l4, l2, l1, l0 = b0.Mul(n).Add(l3), b1.Mul(n).Add(l4), b4.Mul(n).Add(l2), b3.Mul(n).Add(l1), b2.Mul(n).Add(l0)
	n, b1 = a[4], b1.Mul(nineteen)
	l4, l3, l2, l1, l0 = b0.Mul(n).Add(l4), b4.Mul(n).Add(l3), b3.Mul(n).Add(l2), b2.Mul(n).Add(l1), b1.Mul(n).Add(l0)
	z[0], z[1], z[2], z[3], z[4] = c.tighten(c.carry(z, l0, l1, l2, l3, l4))
}

// square is multiply, with each pair of equal products taken once and doubled.
func (z *avx512) square(a *avx512) {
	c := wide
	wrap := c.roughNineteen
	x0, x1, x2, x3, x4 := a[0].ConvertToFloat64(), a[1].ConvertToFloat64(), a[2].ConvertToFloat64(), a[3].ConvertToFloat64(), a[4].ConvertToFloat64()
	twice, y3, y4 := x0.Add(x0), x3.Mul(wrap), x4.Mul(wrap)
	e0, e1, e2, e3, e4 := x0.Mul(x0), twice.Mul(x1), twice.Mul(x2), twice.Mul(x3), twice.Mul(x4)
	e3, e1, twice, y4 = x4.MulAdd(y4, e3), x3.MulAdd(y3, e1), x1.Add(x1), y4.Add(y4)
	e2, e0, e4, y3 = x1.MulAdd(x1, e2), x1.MulAdd(y4, e0), x2.MulAdd(x2, e4), y3.Add(y3)
	e3, e1, e4, e2, e0 = x2.MulAdd(twice, e3), x2.MulAdd(y4, e1), twice.MulAdd(x3, e4), x3.MulAdd(y4, e2), y3.MulAdd(x2, e0)
	unit := c.perCarry
	e3, e1, e4, e2, e0 = e3.Mul(unit), e1.Mul(unit), e4.Mul(unit), e2.Mul(unit), e0.Mul(unit)
	z[3], z[1], z[4], z[2], z[0] = e3.ConvertToInt64(), e1.ConvertToInt64(), e4.ConvertToInt64(), e2.ConvertToInt64(), e0.ConvertToInt64()

	nineteen := c.nineteen
	a0, a1, a2, a3, a4 := a[0], a[1], a[2], a[3], a[4]
	d, w3, w4 := a0.Add(a0), a3.Mul(nineteen), a4.Mul(nineteen)
	l0, l1, l2, l3, l4 := a0.Mul(a0), d.Mul(a1), d.Mul(a2), d.Mul(a3), d.Mul(a4)
	l3, l1, d, w4 = a4.Mul(w4).Add(l3), a3.Mul(w3).Add(l1), a1.Add(a1), w4.Add(w4)
	l2, l0, l4, w3 = a1.Mul(a1).Add(l2), a1.Mul(w4).Add(l0), a2.Mul(a2).Add(l4), w3.Add(w3)
	l3, l1, l4, l2, l0 = a2.Mul(d).Add(l3), a2.Mul(w4).Add(l1), a3.Mul(d).Add(l4), a3.Mul(w4).Add(l2), a2.Mul(w3).Add(l0)
	z[0], z[1], z[2], z[3], z[4] = c.tighten(c.carry(z, l0, l1, l2, l3, l4))
}

// carry returns what each column keeps, given its low 64 bits and the estimated carries.
// It and tighten stay below their callers in this file, so that they are done last.
func (c *wideConstants) carry(out *avx512, l0, l1, l2, l3, l4 ints) (_, _, _, _, _ ints) {
	return out[4].Mul(c.nineteen).Sub(out[0].ShiftAllLeft(51)).Add(l0),
		out[0].Sub(out[1].ShiftAllLeft(51)).Add(l1), out[1].Sub(out[2].ShiftAllLeft(51)).Add(l2),
		out[2].Sub(out[3].ShiftAllLeft(51)).Add(l3), out[3].Sub(out[4].ShiftAllLeft(51)).Add(l4)
}

// tighten carries once more, which leaves each limb within 2^17 of 0 to 2^51.
func (c *wideConstants) tighten(l0, l1, l2, l3, l4 ints) (_, _, _, _, _ ints) {
	mask := c.mask
	return l4.ShiftAllRight(51).Mul(c.nineteen).Add(l0.And(mask)), l0.ShiftAllRight(51).Add(l1.And(mask)),
		l1.ShiftAllRight(51).Add(l2.And(mask)), l2.ShiftAllRight(51).Add(l3.And(mask)), l3.ShiftAllRight(51).Add(l4.And(mask))
}
