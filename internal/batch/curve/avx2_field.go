//go:build goexperiment.simd && amd64

package curve

import (
	"math"
	"simd/archsimd"
)

type floats = archsimd.Float64x4

// A quad is four field elements, one in each lane. AVX2 has no wide integer
// multiplication, but a fused multiply-add can split a product of floats exactly
// into a high and a low part.
//
// An element is the sum of six limbs. Limb k is a signed multiple of
// 2^limbStart[k], and is tight if its size is at most 2^(limbStart[k+1]-1).
// Products are tight. All is exact if a product's factors are sums of m and n
// tight values with mn <= 12: a column of the product is then under 78*12 times
// its largest term, which keeps it below 2^51 units of the next limb.
type quad [6]floats

var limbStart = [7]uint64{0, 43, 85, 128, 170, 213, 255}

// Adding rounders[k] rounds a value to a multiple of 2^limbStart[k+1].
var rounders = func() (r [6][4]float64) {
	for k := range r {
		for lane := range 4 {
			r[k][lane] = math.Ldexp(3, int(limbStart[k+1])+51)
		}
	}
	return r
}()

// wraps brings what lies past 2^255 back to the bottom, as 2^255 = 19.
var wraps = [4]float64{0x13p-255, 0x13p-255, 0x13p-255, 0x13p-255}

func rounder(k int) floats { return archsimd.LoadFloat64x4(&rounders[k]) }

// open starts column k with the product ab. The column is high - rounder + low.
func open(k int, a, b floats) (high, low floats) {
	high = a.MulAdd(b, rounder(k))
	return high, a.MulAdd(b, rounder(k).Sub(high))
}

// accumulate adds ab to a column. What rounding drops from high goes to low.
func accumulate(high, low, a, b floats) (floats, floats) {
	next := a.MulAdd(b, high)
	return next, low.Add(a.MulAdd(b, high.Sub(next)))
}

// split cuts a value in limb k into a carry and a tight remainder.
func split(k int, v floats) (carry, rest floats) {
	carry = v.Add(rounder(k)).Sub(rounder(k))
	return carry, v.Sub(carry)
}

func (z *quad) add(a, b *quad) {
	z[0], z[1], z[2] = a[0].Add(b[0]), a[1].Add(b[1]), a[2].Add(b[2])
	z[3], z[4], z[5] = a[3].Add(b[3]), a[4].Add(b[4]), a[5].Add(b[5])
}

func (z *quad) butterfly(difference, a, b *quad) {
	z[0], difference[0] = a[0].Add(b[0]), a[0].Sub(b[0])
	z[1], difference[1] = a[1].Add(b[1]), a[1].Sub(b[1])
	z[2], difference[2] = a[2].Add(b[2]), a[2].Sub(b[2])
	z[3], difference[3] = a[3].Add(b[3]), a[3].Sub(b[3])
	z[4], difference[4] = a[4].Add(b[4]), a[4].Sub(b[4])
	z[5], difference[5] = a[5].Add(b[5]), a[5].Sub(b[5])
}

// multiply sets z to ab. z must be neither of them: storing each column as it is
// finished is what keeps the rest within the 15 registers that the compiler uses.
// Each column's high part is owed to the next. One round of carries then leaves
// every limb tight, give or take a part in 2^30.
func (z *quad) multiply(a, b *quad) {
	wrap := archsimd.LoadFloat64x4(&wraps)
	w1, w2, w3, w4, w5 := b[1].Mul(wrap), b[2].Mul(wrap), b[3].Mul(wrap), b[4].Mul(wrap), b[5].Mul(wrap)

	b0 := b[0]
	high, low := open(0, a[0], b0)
	high, low = accumulate(high, low, a[1], w5)
	high, low = accumulate(high, low, a[2], w4)
	high, low = accumulate(high, low, a[3], w3)
	high, low = accumulate(high, low, a[4], w2)
	high, low = accumulate(high, low, a[5], w1)
	z[0] = low
	owed := high.Sub(rounder(0))

	b1 := b[1]
	high, low = open(1, a[0], b1)
	high, low = accumulate(high, low, a[1], b0)
	high, low = accumulate(high, low, a[2], w5)
	high, low = accumulate(high, low, a[3], w4)
	high, low = accumulate(high, low, a[4], w3)
	high, low = accumulate(high, low, a[5], w2)
	c1, r1 := split(1, low.Add(owed))
	z[1], owed = r1, high.Sub(rounder(1))

	b2 := b[2]
	high, low = open(2, a[0], b2)
	high, low = accumulate(high, low, a[1], b1)
	high, low = accumulate(high, low, a[2], b0)
	high, low = accumulate(high, low, a[3], w5)
	high, low = accumulate(high, low, a[4], w4)
	high, low = accumulate(high, low, a[5], w3)
	c2, r2 := split(2, low.Add(owed))
	z[2], owed = r2.Add(c1), high.Sub(rounder(2))

	b3 := b[3]
	high, low = open(3, a[0], b3)
	high, low = accumulate(high, low, a[1], b2)
	high, low = accumulate(high, low, a[2], b1)
	high, low = accumulate(high, low, a[3], b0)
	high, low = accumulate(high, low, a[4], w5)
	high, low = accumulate(high, low, a[5], w4)
	c3, r3 := split(3, low.Add(owed))
	z[3], owed = r3.Add(c2), high.Sub(rounder(3))

	b4 := b[4]
	high, low = open(4, a[0], b4)
	high, low = accumulate(high, low, a[1], b3)
	high, low = accumulate(high, low, a[2], b2)
	high, low = accumulate(high, low, a[3], b1)
	high, low = accumulate(high, low, a[4], b0)
	high, low = accumulate(high, low, a[5], w5)
	c4, r4 := split(4, low.Add(owed))
	z[4], owed = r4.Add(c3), high.Sub(rounder(4))

	b5 := b[5]
	high, low = open(5, a[0], b5)
	high, low = accumulate(high, low, a[1], b4)
	high, low = accumulate(high, low, a[2], b3)
	high, low = accumulate(high, low, a[3], b2)
	high, low = accumulate(high, low, a[4], b1)
	high, low = accumulate(high, low, a[5], b0)
	c5, r5 := split(5, low.Add(owed))
	z[5], owed = r5.Add(c4), high.Sub(rounder(5))

	wrap = archsimd.LoadFloat64x4(&wraps)
	c0, r0 := split(0, owed.MulAdd(wrap, z[0]))
	z[0], z[1] = c5.MulAdd(wrap, r0), z[1].Add(c0)
}

// square sets z, which must not be a, to a².
func (z *quad) square(a *quad) {
	wrap := archsimd.LoadFloat64x4(&wraps)
	d0, d1, d2, d3, d4 := a[0].Add(a[0]), a[1].Add(a[1]), a[2].Add(a[2]), a[3].Add(a[3]), a[4].Add(a[4])
	w3, w4, w5 := a[3].Mul(wrap), a[4].Mul(wrap), a[5].Mul(wrap)

	high, low := open(0, a[0], a[0])
	high, low = accumulate(high, low, d1, w5)
	high, low = accumulate(high, low, d2, w4)
	high, low = accumulate(high, low, a[3], w3)
	z[0] = low
	owed := high.Sub(rounder(0))

	high, low = open(1, d0, a[1])
	high, low = accumulate(high, low, d2, w5)
	high, low = accumulate(high, low, d3, w4)
	c1, r1 := split(1, low.Add(owed))
	z[1], owed = r1, high.Sub(rounder(1))

	high, low = open(2, d0, a[2])
	high, low = accumulate(high, low, a[1], a[1])
	high, low = accumulate(high, low, d3, w5)
	high, low = accumulate(high, low, a[4], w4)
	c2, r2 := split(2, low.Add(owed))
	z[2], owed = r2.Add(c1), high.Sub(rounder(2))

	high, low = open(3, d0, a[3])
	high, low = accumulate(high, low, d1, a[2])
	high, low = accumulate(high, low, d4, w5)
	c3, r3 := split(3, low.Add(owed))
	z[3], owed = r3.Add(c2), high.Sub(rounder(3))

	high, low = open(4, d0, a[4])
	high, low = accumulate(high, low, d1, a[3])
	high, low = accumulate(high, low, a[2], a[2])
	high, low = accumulate(high, low, a[5], w5)
	c4, r4 := split(4, low.Add(owed))
	z[4], owed = r4.Add(c3), high.Sub(rounder(4))

	high, low = open(5, d0, a[5])
	high, low = accumulate(high, low, d1, a[4])
	high, low = accumulate(high, low, d2, a[3])
	c5, r5 := split(5, low.Add(owed))
	z[5], owed = r5.Add(c4), high.Sub(rounder(5))

	wrap = archsimd.LoadFloat64x4(&wraps)
	c0, r0 := split(0, owed.MulAdd(wrap, z[0]))
	z[0], z[1] = c5.MulAdd(wrap, r0), z[1].Add(c0)
}
