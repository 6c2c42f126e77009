//go:build goexperiment.simd && amd64

package curve

import (
	"simd/archsimd"
	"unsafe"

	fp "github.com/cloudflare/circl/math/fp25519"
)

func (*avx512) signed(to, a *addend[avx512], signs *[lanes]int64) {
	s := archsimd.LoadInt64x8(signs)
	for k := range a.sum {
		sum, difference := a.sum[k], a.difference[k]
		swap := sum.Xor(difference).And(s)
		to.sum[k], to.difference[k], to.product[k] = sum.Xor(swap), difference.Xor(swap), a.product[k].Xor(s).Sub(s)
	}
}

// unroll has nothing to do, since one instruction turns a limb.
func (*avx512) unroll(*turnable[avx512]) {}

func (*avx512) turned(to *addend[avx512], a *turnable[avx512], turn uint8) {
	// Indexes from 8 to 15 pick from the second vector, which holds the negated points.
	from := wide.turns[turn%turns]
	var zero ints
	for k := range a.sum {
		sum, difference, product := a.sum[k], a.difference[k], a.product[k]
		to.sum[k], to.difference[k] = sum.ConcatPermute(difference, from), difference.ConcatPermute(sum, from)
		to.product[k] = product.ConcatPermute(zero.Sub(product), from)
	}
}

func (*avx512) weights(to *[lanes]Weight, multipliers []multiplierRow, route []stop) {
	var zero, a, b, c ints
	for _, stop := range route {
		row, back := (*[3]ints)(unsafe.Pointer(&multipliers[stop.row])), wide.turns[-stop.turn%turns]
		a = a.Add(row[0].ConcatPermute(zero.Sub(row[0]), back))
		b = b.Add(row[1].ConcatPermute(zero.Sub(row[1]), back))
		c = c.Add(row[2].ConcatPermute(zero.Sub(row[2]), back))
	}
	// The rest follows weightOf.
	sign := c.Add(b.Add(a.ShiftAllRight(partBits)).ShiftAllRight(partBits)).ShiftAllRight(63)
	a = a.Xor(sign).Sub(sign)
	b = b.Xor(sign).Sub(sign).Add(a.ShiftAllRight(partBits))
	c = c.Xor(sign).Sub(sign).Add(b.ShiftAllRight(partBits))
	mask := archsimd.BroadcastInt64x8(partMask)
	low := a.And(mask).Or(b.ShiftAllLeft(partBits))
	high := b.And(mask).ShiftAllRight(64 - partBits).Or(c.ShiftAllLeft(2*partBits - 64))
	// A Weight is four words, of which the last holds a bool. Any other size fails to compile.
	_ = [1]byte{}[unsafe.Sizeof(to[0])-32]
	storeWords((*[4]ints)(unsafe.Pointer(to)), low, high, c.ShiftAllRight(128-2*partBits), zero.Sub(sign))
}

// A point's twenty limbs move in blocks of eight, eight and four.
type (
	pointLimbs   [20]ints
	bucketBlocks [3]ints
)

func blocksAt(buckets []bucket, i uint32) *bucketBlocks {
	return (*bucketBlocks)(unsafe.Pointer(&buckets[i]))
}

func (*avx512) identity() bucket { return bucket{0: {5: 1}, 1: {2: 1}} }

func (*avx512) gather(p *vectorPoint[avx512], buckets []bucket, at *[lanes]uint32) {
	l := (*pointLimbs)(unsafe.Pointer(p))
	a, b, c, d := blocksAt(buckets, at[0]), blocksAt(buckets, at[1]), blocksAt(buckets, at[2]), blocksAt(buckets, at[3])
	e, f, g, h := blocksAt(buckets, at[4]), blocksAt(buckets, at[5]), blocksAt(buckets, at[6]), blocksAt(buckets, at[7])
	l[0], l[1], l[2], l[3], l[4], l[5], l[6], l[7] = transpose8(a[0], b[0], c[0], d[0], e[0], f[0], g[0], h[0])
	l[8], l[9], l[10], l[11], l[12], l[13], l[14], l[15] = transpose8(a[1], b[1], c[1], d[1], e[1], f[1], g[1], h[1])
	l[16], l[17], l[18], l[19], _, _, _, _ = transpose8(a[2], b[2], c[2], d[2], e[2], f[2], g[2], h[2])
}

func (*avx512) scatter(p *vectorPoint[avx512], buckets []bucket, at *[lanes]uint32) {
	l := (*pointLimbs)(unsafe.Pointer(p))
	a, b, c, d := blocksAt(buckets, at[0]), blocksAt(buckets, at[1]), blocksAt(buckets, at[2]), blocksAt(buckets, at[3])
	e, f, g, h := blocksAt(buckets, at[4]), blocksAt(buckets, at[5]), blocksAt(buckets, at[6]), blocksAt(buckets, at[7])
	a[0], b[0], c[0], d[0], e[0], f[0], g[0], h[0] = transpose8(l[0], l[1], l[2], l[3], l[4], l[5], l[6], l[7])
	a[1], b[1], c[1], d[1], e[1], f[1], g[1], h[1] = transpose8(l[8], l[9], l[10], l[11], l[12], l[13], l[14], l[15])
	a[2], b[2], c[2], d[2], e[2], f[2], g[2], h[2] = transpose8(l[16], l[17], l[18], l[19], l[16], l[17], l[18], l[19])
}

// transpose8 swaps rows and columns: three perfect shuffles do that to 64 values.
func transpose8(a, b, c, d, e, f, g, h ints) (_, _, _, _, _, _, _, _ ints) {
	low, high := wide.low, wide.high
	a, b, c, d, e, f, g, h = a.ConcatPermute(e, low), a.ConcatPermute(e, high), b.ConcatPermute(f, low), b.ConcatPermute(f, high),
		c.ConcatPermute(g, low), c.ConcatPermute(g, high), d.ConcatPermute(h, low), d.ConcatPermute(h, high)
	a, b, c, d, e, f, g, h = a.ConcatPermute(e, low), a.ConcatPermute(e, high), b.ConcatPermute(f, low), b.ConcatPermute(f, high),
		c.ConcatPermute(g, low), c.ConcatPermute(g, high), d.ConcatPermute(h, low), d.ConcatPermute(h, high)
	a, b, c, d, e, f, g, h = a.ConcatPermute(e, low), a.ConcatPermute(e, high), b.ConcatPermute(f, low), b.ConcatPermute(f, high),
		c.ConcatPermute(g, low), c.ConcatPermute(g, high), d.ConcatPermute(h, low), d.ConcatPermute(h, high)
	return a, b, c, d, e, f, g, h
}

func wideRight(w archsimd.Uint64x8, n int) ints {
	return w.ShiftRight(archsimd.LoadUint64x8(&rightBy[n])).AsInt64x8()
}

func (z *avx512) load(from *[lanes]fp.Elt) {
	pairs := (*[4]archsimd.Uint64x8)(unsafe.Pointer(from))
	a, b, c, d := pairs[0], pairs[1], pairs[2], pairs[3]
	evens, odds := wide.evens, wide.odds
	a, b, c, d = a.ConcatPermute(b, evens), c.ConcatPermute(d, evens), a.ConcatPermute(b, odds), c.ConcatPermute(d, odds)
	a, b, c, d = a.ConcatPermute(b, evens), c.ConcatPermute(d, evens), a.ConcatPermute(b, odds), c.ConcatPermute(d, odds)
	mask := wide.mask
	z[0] = a.AsInt64x8().And(mask)
	z[1] = wideRight(a, 51).Or(b.AsInt64x8().ShiftAllLeft(13)).And(mask)
	z[2] = wideRight(b, 38).Or(c.AsInt64x8().ShiftAllLeft(26)).And(mask)
	z[3] = wideRight(c, 25).Or(d.AsInt64x8().ShiftAllLeft(39)).And(mask)
	z[4] = wideRight(d, 12)
}

func (z *avx512) store(to *[lanes]fp.Elt) {
	// Whole multiples of p bring the top limb to between 2^50 and 3*2^50, so that
	// no carry can take the value below 0 or to 2^256.
	multiples := z[4].Sub(wide.half).ShiftAllRight(51)
	l0 := z[0].Add(multiples.Mul(wide.nineteen))
	l1 := z[1].Add(l0.ShiftAllRight(51))
	l2 := z[2].Add(l1.ShiftAllRight(51))
	l3 := z[3].Add(l2.ShiftAllRight(51))
	l4 := z[4].Add(l3.ShiftAllRight(51)).Sub(multiples.ShiftAllLeft(51))
	mask := wide.mask
	a := l0.And(mask).Or(l1.ShiftAllLeft(51))
	b := l1.And(mask).ShiftAllRight(13).Or(l2.ShiftAllLeft(38))
	c := l2.And(mask).ShiftAllRight(26).Or(l3.ShiftAllLeft(25))
	d := l3.And(mask).ShiftAllRight(39).Or(l4.ShiftAllLeft(12))
	storeWords((*[4]ints)(unsafe.Pointer(to)), a, b, c, d)
}

// storeWords stores each lane's four words together, and clears the registers' upper halves.
func storeWords(pairs *[4]ints, a, b, c, d ints) {
	low, high := wide.low, wide.high
	a, b, c, d = a.ConcatPermute(c, low), a.ConcatPermute(c, high), b.ConcatPermute(d, low), b.ConcatPermute(d, high)
	pairs[0], pairs[1], pairs[2], pairs[3] = a.ConcatPermute(c, low), a.ConcatPermute(c, high), b.ConcatPermute(d, low), b.ConcatPermute(d, high)
	archsimd.ClearAVXUpperBits()
}
