//go:build goexperiment.simd && amd64

package curve

import (
	"math"
	"simd/archsimd"
	"unsafe"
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

type narrowConstants struct {
	// Adding rounders[k] rounds a value to a multiple of 2^limbStart[k+1].
	rounders [6]floats
	// wrap brings what lies past 2^255 back to the bottom, as 2^255 = 19.
	wrap floats
}

// narrow is filled without vector instructions, which the processor may lack.
var narrow = func() *narrowConstants {
	c := new(narrowConstants)
	fill := func(to *floats, v float64) { *(*[4]float64)(unsafe.Pointer(to)) = [4]float64{v, v, v, v} }
	for k := range c.rounders {
		fill(&c.rounders[k], math.Ldexp(3, int(limbStart[k+1])+51))
	}
	fill(&c.wrap, 0x13p-255)
	return c
}()

func rounder(k int) floats { return narrow.rounders[k] }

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
//
// It spells out open, accumulate and split, because the compiler orders instructions by their place in the
// source. With those inlined it would load a whole column's operands first, and spill.
func (z *quad) multiply(a, b *quad) {
	c := narrow
	wrap := c.wrap
	w1, w2, w3, w4, w5 := b[1].Mul(wrap), b[2].Mul(wrap), b[3].Mul(wrap), b[4].Mul(wrap), b[5].Mul(wrap)
	var r, high, next, low, owed, carry floats

	b0 := b[0]
	r = c.rounders[0]
	high = a[0].MulAdd(b0, r)
	low = a[0].MulAdd(b0, r.Sub(high))
	next = a[1].MulAdd(w5, high)
	high, low = next, low.Add(a[1].MulAdd(w5, high.Sub(next)))
	next = a[2].MulAdd(w4, high)
	high, low = next, low.Add(a[2].MulAdd(w4, high.Sub(next)))
	next = a[3].MulAdd(w3, high)
	high, low = next, low.Add(a[3].MulAdd(w3, high.Sub(next)))
	next = a[4].MulAdd(w2, high)
	high, low = next, low.Add(a[4].MulAdd(w2, high.Sub(next)))
	next = a[5].MulAdd(w1, high)
	high, low = next, low.Add(a[5].MulAdd(w1, high.Sub(next)))
	z[0], owed = low, high.Sub(r)

	b1 := b[1]
	r = c.rounders[1]
	high = a[0].MulAdd(b1, r)
	low = a[0].MulAdd(b1, r.Sub(high))
	next = a[1].MulAdd(b0, high)
	high, low = next, low.Add(a[1].MulAdd(b0, high.Sub(next)))
	next = a[2].MulAdd(w5, high)
	high, low = next, low.Add(a[2].MulAdd(w5, high.Sub(next)))
	next = a[3].MulAdd(w4, high)
	high, low = next, low.Add(a[3].MulAdd(w4, high.Sub(next)))
	next = a[4].MulAdd(w3, high)
	high, low = next, low.Add(a[4].MulAdd(w3, high.Sub(next)))
	next = a[5].MulAdd(w2, high)
	high, low = next, low.Add(a[5].MulAdd(w2, high.Sub(next)))
	low, owed = low.Add(owed), high.Sub(r)
	next = low.Add(r).Sub(r)
	z[1], carry = low.Sub(next), next

	b2 := b[2]
	r = c.rounders[2]
	high = a[0].MulAdd(b2, r)
	low = a[0].MulAdd(b2, r.Sub(high))
	next = a[1].MulAdd(b1, high)
	high, low = next, low.Add(a[1].MulAdd(b1, high.Sub(next)))
	next = a[2].MulAdd(b0, high)
	high, low = next, low.Add(a[2].MulAdd(b0, high.Sub(next)))
	next = a[3].MulAdd(w5, high)
	high, low = next, low.Add(a[3].MulAdd(w5, high.Sub(next)))
	next = a[4].MulAdd(w4, high)
	high, low = next, low.Add(a[4].MulAdd(w4, high.Sub(next)))
	next = a[5].MulAdd(w3, high)
	high, low = next, low.Add(a[5].MulAdd(w3, high.Sub(next)))
	low, owed = low.Add(owed), high.Sub(r)
	next = low.Add(r).Sub(r)
	z[2], carry = low.Sub(next).Add(carry), next

	b3 := b[3]
	r = c.rounders[3]
	high = a[0].MulAdd(b3, r)
	low = a[0].MulAdd(b3, r.Sub(high))
	next = a[1].MulAdd(b2, high)
	high, low = next, low.Add(a[1].MulAdd(b2, high.Sub(next)))
	next = a[2].MulAdd(b1, high)
	high, low = next, low.Add(a[2].MulAdd(b1, high.Sub(next)))
	next = a[3].MulAdd(b0, high)
	high, low = next, low.Add(a[3].MulAdd(b0, high.Sub(next)))
	next = a[4].MulAdd(w5, high)
	high, low = next, low.Add(a[4].MulAdd(w5, high.Sub(next)))
	next = a[5].MulAdd(w4, high)
	high, low = next, low.Add(a[5].MulAdd(w4, high.Sub(next)))
	low, owed = low.Add(owed), high.Sub(r)
	next = low.Add(r).Sub(r)
	z[3], carry = low.Sub(next).Add(carry), next

	b4 := b[4]
	r = c.rounders[4]
	high = a[0].MulAdd(b4, r)
	low = a[0].MulAdd(b4, r.Sub(high))
	next = a[1].MulAdd(b3, high)
	high, low = next, low.Add(a[1].MulAdd(b3, high.Sub(next)))
	next = a[2].MulAdd(b2, high)
	high, low = next, low.Add(a[2].MulAdd(b2, high.Sub(next)))
	next = a[3].MulAdd(b1, high)
	high, low = next, low.Add(a[3].MulAdd(b1, high.Sub(next)))
	next = a[4].MulAdd(b0, high)
	high, low = next, low.Add(a[4].MulAdd(b0, high.Sub(next)))
	next = a[5].MulAdd(w5, high)
	high, low = next, low.Add(a[5].MulAdd(w5, high.Sub(next)))
	low, owed = low.Add(owed), high.Sub(r)
	next = low.Add(r).Sub(r)
	z[4], carry = low.Sub(next).Add(carry), next

	b5 := b[5]
	r = c.rounders[5]
	high = a[0].MulAdd(b5, r)
	low = a[0].MulAdd(b5, r.Sub(high))
	next = a[1].MulAdd(b4, high)
	high, low = next, low.Add(a[1].MulAdd(b4, high.Sub(next)))
	next = a[2].MulAdd(b3, high)
	high, low = next, low.Add(a[2].MulAdd(b3, high.Sub(next)))
	next = a[3].MulAdd(b2, high)
	high, low = next, low.Add(a[3].MulAdd(b2, high.Sub(next)))
	next = a[4].MulAdd(b1, high)
	high, low = next, low.Add(a[4].MulAdd(b1, high.Sub(next)))
	next = a[5].MulAdd(b0, high)
	high, low = next, low.Add(a[5].MulAdd(b0, high.Sub(next)))
	low, owed = low.Add(owed), high.Sub(r)
	next = low.Add(r).Sub(r)
	z[5], carry = low.Sub(next).Add(carry), next

	r, wrap = c.rounders[0], c.wrap
	low = owed.MulAdd(wrap, z[0])
	next = low.Add(r).Sub(r)
	z[0], z[1] = carry.MulAdd(wrap, low.Sub(next)), z[1].Add(next)
}

// square sets z, which must not be a, to a².
func (z *quad) square(a *quad) {
	wrap := narrow.wrap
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

	wrap = narrow.wrap
	c0, r0 := split(0, owed.MulAdd(wrap, z[0]))
	z[0], z[1] = c5.MulAdd(wrap, r0), z[1].Add(c0)
}
