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
	nineteen, mask, half    [lanes]int64
	roughNineteen, perCarry [lanes]float64
	evens, odds, low, high  [lanes]uint64
	turns                   [turns][lanes]uint64
}

// wide is on the heap, where it starts on a cache line. A global may not.
var wide = func() *wideConstants {
	c := new(wideConstants)
	c.nineteen, c.mask, c.half = each[int64](19), each[int64](1<<51-1), each[int64](1<<50)
	c.roughNineteen, c.perCarry = each(19.0), each(0x1p-51)
	for i := range uint64(lanes) {
		c.evens[i], c.odds[i], c.low[i], c.high[i] = 2*i, 2*i+1, i/2+i%2*8, 4+i/2+i%2*8
		for turn := range uint64(turns) {
			c.turns[turn][i] = (i - turn) % turns
		}
	}
	return c
}()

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

func toCarry(column estimates) ints {
	return column.Mul(archsimd.LoadFloat64x8(&wide.perCarry)).ConvertToInt64()
}

// rough5 estimates a column of a product, and low5 gives its low 64 bits.
func rough5(a0, a1, a2, a3, a4, b0, b1, b2, b3, b4 estimates) estimates {
	return a4.MulAdd(b4, a3.MulAdd(b3, a2.MulAdd(b2, a1.MulAdd(b1, a0.Mul(b0)))))
}

func low5(a0, a1, a2, a3, a4, b0, b1, b2, b3, b4 ints) ints {
	return a0.Mul(b0).Add(a1.Mul(b1)).Add(a2.Mul(b2).Add(a3.Mul(b3))).Add(a4.Mul(b4))
}

// multiply keeps the estimated carries in z, and replaces them one by one. Storing
// as it goes keeps the rest within the 15 registers that the compiler uses.
func (z *avx512) multiply(a, b *avx512) {
	wrap := archsimd.LoadFloat64x8(&wide.roughNineteen)
	x0, x1, x2, x3, x4 := a[0].ConvertToFloat64(), a[1].ConvertToFloat64(), a[2].ConvertToFloat64(), a[3].ConvertToFloat64(), a[4].ConvertToFloat64()
	y0, y1, y2, y3, y4 := b[0].ConvertToFloat64(), b[1].ConvertToFloat64(), b[2].ConvertToFloat64(), b[3].ConvertToFloat64(), b[4].ConvertToFloat64()
	z[4] = toCarry(rough5(x0, x1, x2, x3, x4, y4, y3, y2, y1, y0))
	y4 = y4.Mul(wrap)
	z[3] = toCarry(rough5(x0, x1, x2, x3, x4, y3, y2, y1, y0, y4))
	y3 = y3.Mul(wrap)
	z[2] = toCarry(rough5(x0, x1, x2, x3, x4, y2, y1, y0, y4, y3))
	y2 = y2.Mul(wrap)
	z[1] = toCarry(rough5(x0, x1, x2, x3, x4, y1, y0, y4, y3, y2))
	y1 = y1.Mul(wrap)
	z[0] = toCarry(rough5(x0, x1, x2, x3, x4, y0, y4, y3, y2, y1))

	nineteen := archsimd.LoadInt64x8(&wide.nineteen)
	b0, b1, b2, b3, b4, top := b[0], b[1], b[2], b[3], b[4], z[4]
	z[4] = rest(low5(a[0], a[1], a[2], a[3], a[4], b4, b3, b2, b1, b0), top, z[3])
	b4 = b4.Mul(nineteen)
	z[3] = rest(low5(a[0], a[1], a[2], a[3], a[4], b3, b2, b1, b0, b4), z[3], z[2])
	b3 = b3.Mul(nineteen)
	z[2] = rest(low5(a[0], a[1], a[2], a[3], a[4], b2, b1, b0, b4, b3), z[2], z[1])
	b2 = b2.Mul(nineteen)
	z[1] = rest(low5(a[0], a[1], a[2], a[3], a[4], b1, b0, b4, b3, b2), z[1], z[0])
	b1 = b1.Mul(nineteen)
	z[0] = rest(low5(a[0], a[1], a[2], a[3], a[4], b0, b4, b3, b2, b1), z[0], top.Mul(nineteen))
	z[0], z[1], z[2], z[3], z[4] = tighten(z[0], z[1], z[2], z[3], z[4])
}

// rest is what a column keeps, given its low 64 bits and the carries out and in.
func rest(low, out, in ints) ints { return low.Add(in.Sub(out.ShiftAllLeft(51))) }

// tighten carries once more, which leaves each limb within 2^17 of 0 to 2^51.
func tighten(a, b, c, d, e ints) (_, _, _, _, _ ints) {
	mask, nineteen := archsimd.LoadInt64x8(&wide.mask), archsimd.LoadInt64x8(&wide.nineteen)
	return a.And(mask).Add(e.ShiftAllRight(51).Mul(nineteen)), b.And(mask).Add(a.ShiftAllRight(51)),
		c.And(mask).Add(b.ShiftAllRight(51)), d.And(mask).Add(c.ShiftAllRight(51)), e.And(mask).Add(d.ShiftAllRight(51))
}

func rough3(a0, b0, a1, b1, a2, b2 estimates) estimates {
	return a2.MulAdd(b2, a1.MulAdd(b1, a0.Mul(b0)))
}

func low3(a0, b0, a1, b1, a2, b2 ints) ints { return a0.Mul(b0).Add(a1.Mul(b1)).Add(a2.Mul(b2)) }

// square is multiply, with each pair of equal products taken once and doubled.
func (z *avx512) square(a *avx512) {
	wrap := archsimd.LoadFloat64x8(&wide.roughNineteen)
	x0, x1, x2, x3, x4 := a[0].ConvertToFloat64(), a[1].ConvertToFloat64(), a[2].ConvertToFloat64(), a[3].ConvertToFloat64(), a[4].ConvertToFloat64()
	e0, e1 := x0.Add(x0), x1.Add(x1)
	z[4] = toCarry(rough3(x2, x2, e0, x4, e1, x3))
	y4 := x4.Mul(wrap)
	z[3] = toCarry(rough3(e0, x3, e1, x2, x4, y4))
	y4 = y4.Add(y4)
	z[2] = toCarry(rough3(x1, x1, e0, x2, x3, y4))
	y3 := x3.Mul(wrap)
	z[1] = toCarry(rough3(e0, x1, x3, y3, x2, y4))
	z[0] = toCarry(rough3(x0, x0, x1, y4, x2, y3.Add(y3)))

	nineteen := archsimd.LoadInt64x8(&wide.nineteen)
	a2, a3, a4, top := a[2], a[3], a[4], z[4]
	d0, d1 := a[0].Add(a[0]), a[1].Add(a[1])
	z[4] = rest(low3(a2, a2, d0, a4, d1, a3), top, z[3])
	w4 := a4.Mul(nineteen)
	z[3] = rest(low3(d0, a3, d1, a2, a4, w4), z[3], z[2])
	w4 = w4.Add(w4)
	z[2] = rest(low3(a[1], a[1], d0, a2, a3, w4), z[2], z[1])
	w3 := a3.Mul(nineteen)
	z[1] = rest(low3(d0, a[1], a3, w3, a2, w4), z[1], z[0])
	z[0] = rest(low3(a[0], a[0], a[1], w4, a2, w3.Add(w3)), z[0], top.Mul(nineteen))
	z[0], z[1], z[2], z[3], z[4] = tighten(z[0], z[1], z[2], z[3], z[4])
}
