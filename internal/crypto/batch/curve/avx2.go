//go:build goexperiment.simd && amd64

package curve

import (
	"math"
	"simd/archsimd"
	"unsafe"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// avx2 is the vector for a processor with AVX2 and FMA.
type avx2 [2]quad

func (z *avx2) add(a, b *avx2) {
	z[0].add(&a[0], &b[0])
	z[1].add(&a[1], &b[1])
}

func (z *avx2) butterfly(difference, a, b *avx2) {
	z[0].butterfly(&difference[0], &a[0], &b[0])
	z[1].butterfly(&difference[1], &a[1], &b[1])
}

func (z *avx2) multiply(a, b *avx2) {
	z[0].multiply(&a[0], &b[0])
	z[1].multiply(&a[1], &b[1])
}

func (z *avx2) square(a *avx2) {
	z[0].square(&a[0])
	z[1].square(&a[1])
}

// Loops over the limbs are written out, since with an index the compiler computes every address apart.

func (*avx2) signed(to, a *addend[avx2], signs *[lanes]int64) {
	low, high := archsimd.LoadInt64x4Slice(signs[:]), archsimd.LoadInt64x4Slice(signs[4:])
	to.sum[0].merge(&a.difference[0], &a.sum[0], low.ToMask())
	to.sum[1].merge(&a.difference[1], &a.sum[1], high.ToMask())
	to.difference[0].merge(&a.sum[0], &a.difference[0], low.ToMask())
	to.difference[1].merge(&a.sum[1], &a.difference[1], high.ToMask())
	to.product[0].flip(&a.product[0], low.ShiftAllLeft(63))
	to.product[1].flip(&a.product[1], high.ShiftAllLeft(63))
}

// flip copies a with these bits of each limb flipped.
func (z *quad) flip(a *quad, bits archsimd.Int64x4) {
	to, p := (*sixBlocks)(unsafe.Pointer(z)), (*sixBlocks)(unsafe.Pointer(a))
	to[0], to[1], to[2], to[3], to[4], to[5] = p[0].Xor(bits), p[1].Xor(bits), p[2].Xor(bits), p[3].Xor(bits), p[4].Xor(bits), p[5].Xor(bits)
}

// merge takes the lanes of a that are in the mask, and the others of b.
func (z *quad) merge(a, b *quad, mask archsimd.Mask64x4) {
	z[0], z[1], z[2] = a[0].Merge(b[0], mask), a[1].Merge(b[1], mask), a[2].Merge(b[2], mask)
	z[3], z[4], z[5] = a[3].Merge(b[3], mask), a[4].Merge(b[4], mask), a[5].Merge(b[5], mask)
}

// A quadTurn says how to fill one half of a turned vector. Each lane takes the low or
// the high half of the source and may negate it, and then all lanes rotate.
type quadTurn struct {
	high, negated [4]int64 // -1 or 0
	rotation      [8]uint32
}

var quadTurns = func() (t [turns][2]quadTurn) {
	for turn := range t {
		for from := range lanes {
			to, negated := stop{turn: uint8(turn)}.lane(from)
			q := &t[turn][to/4]
			q.high[from%4], q.negated[from%4] = -int64(from/4), -int64(negated)
			q.rotation[to%4*2], q.rotation[to%4*2+1] = uint32(from%4*2), uint32(from%4*2+1)
		}
	}
	return t
}()

// An unrolledLimb has one limb of eight addends, then of their negatives, and then of the eight
// again. So each turn of them is eight neighbours. A point's difference is its negative's sum.
type unrolledLimb struct{ sums, products [6]floats }

func (u *unrolledLimb) set(a *addend[avx2], k int) {
	u.sums[0], u.sums[1], u.sums[2], u.sums[3], u.sums[4], u.sums[5] = a.sum[0][k], a.sum[1][k], a.difference[0][k], a.difference[1][k], a.sum[0][k], a.sum[1][k]
	var zero floats
	low, high := a.product[0][k], a.product[1][k]
	u.products[0], u.products[1], u.products[2], u.products[3], u.products[4], u.products[5] = low, high, zero.Sub(low), zero.Sub(high), low, high
}

func (*avx2) unroll(a *turnable[avx2]) {
	for k := range a.unrolled {
		a.unrolled[k].set(&a.addend, k)
	}
}

func (*avx2) turned(to *addend[avx2], a *turnable[avx2], turn uint8) {
	first := &a.unrolled[0]
	to.sum.pick(&first.sums, -turn%turns)
	to.difference.pick(&first.sums, (lanes-turn)%turns)
	to.product.pick(&first.products, -turn%turns)
}

// pick copies eight lanes, from the nth on, of a list in the first unrolledLimb and of the same list in the others.
func (z *avx2) pick(list *[6]floats, n uint8) {
	first := unsafe.Add(unsafe.Pointer(list), 8*int(n))
	limb := func(k uintptr) (low, high floats) {
		halves := (*[2]floats)(unsafe.Add(first, k*unsafe.Sizeof(unrolledLimb{})))
		return halves[0], halves[1]
	}
	z[0][0], z[1][0] = limb(0)
	z[0][1], z[1][1] = limb(1)
	z[0][2], z[1][2] = limb(2)
	z[0][3], z[1][3] = limb(3)
	z[0][4], z[1][4] = limb(4)
	z[0][5], z[1][5] = limb(5)
}

func (*avx2) weights(to *[lanes]Weight, multipliers []multiplierRow, route []stop) {
	for half := range 2 {
		var a, b, c archsimd.Int64x4
		for _, stop := range route {
			row, back := (*[3][2]archsimd.Int64x4)(unsafe.Pointer(&multipliers[stop.row])), &quadTurns[-stop.turn%turns][half]
			a, b, c = a.Add(back.of(&row[0])), b.Add(back.of(&row[1])), c.Add(back.of(&row[2]))
		}
		// The rest follows weightOf.
		var zero archsimd.Int64x4
		sign := zero.Greater(c.Add(partCarry(b.Add(partCarry(a))))).ToInt64x4()
		a = a.Xor(sign).Sub(sign)
		b = b.Xor(sign).Sub(sign).Add(partCarry(a))
		c = c.Xor(sign).Sub(sign).Add(partCarry(b))
		low := lowBits(a.AsUint64x4(), partBits).Or(b.AsUint64x4().ShiftAllLeft(partBits))
		high := quadRight(lowBits(b.AsUint64x4(), partBits), 64-partBits).Or(c.AsUint64x4().ShiftAllLeft(2*partBits - 64))
		(*fourRows)(unsafe.Pointer(&to[4*half])).set(low, high, quadRight(c.AsUint64x4(), 128-2*partBits), zero.Sub(sign).AsUint64x4())
	}
	archsimd.ClearAVXUpperBits()
}

// of returns one half of the turned numbers.
func (t *quadTurn) of(halves *[2]archsimd.Int64x4) archsimd.Int64x4 {
	negated := archsimd.LoadInt64x4(&t.negated)
	picked := halves[1].Merge(halves[0], archsimd.LoadInt64x4(&t.high).ToMask())
	return picked.Xor(negated).Sub(negated).AsUint32x8().Permute(archsimd.LoadUint32x8(&t.rotation)).AsInt64x4()
}

// partCarry is v>>partBits. AVX2 shifts only unsigned numbers, so it adds 2^63 first, and takes away what becomes of that.
func partCarry(v archsimd.Int64x4) archsimd.Int64x4 {
	return quadRight(v.AsUint64x4().Add(power(63)), partBits).Sub(power(63 - partBits)).AsInt64x4()
}

var powers, belowPowers = func() (powers, below [64][lanes]uint64) {
	for n := range powers {
		powers[n], below[n] = each(uint64(1)<<n), each(uint64(1)<<n-1)
	}
	return powers, below
}()

func power(n int) archsimd.Uint64x4 { return archsimd.LoadUint64x4Slice(powers[n][:]) }

func lowBits(w archsimd.Uint64x4, n int) archsimd.Uint64x4 {
	return w.And(archsimd.LoadUint64x4Slice(belowPowers[n][:]))
}

// set takes the first word of every lane, then the second, and so on.
func (rows *fourRows) set(a, b, c, d archsimd.Uint64x4) {
	rows[0], rows[1], rows[2], rows[3] = transpose4(a.AsInt64x4(), b.AsInt64x4(), c.AsInt64x4(), d.AsInt64x4())
}

func transpose4(a, b, c, d archsimd.Int64x4) (_, _, _, _ archsimd.Int64x4) {
	a, b, c, d = a.InterleaveLoGrouped(b), a.InterleaveHiGrouped(b), c.InterleaveLoGrouped(d), c.InterleaveHiGrouped(d)
	return a.Select128FromPair(0, 2, c), b.Select128FromPair(0, 2, d), a.Select128FromPair(1, 3, c), b.Select128FromPair(1, 3, d)
}

// sixBlocks is the limbs of a quad, or a bucket, whose block k is limb k of X, Y, Z and T.
type sixBlocks [6]archsimd.Int64x4

func blocksOf(buckets []bucket, at []uint32) (a, b, c, d *sixBlocks) {
	of := func(i uint32) *sixBlocks { return (*sixBlocks)(unsafe.Pointer(&buckets[i])) }
	return of(at[0]), of(at[1]), of(at[2]), of(at[3])
}

func limbsOf(p *vectorPoint[avx2], half int) (x, y, z, t *sixBlocks) {
	of := func(v *avx2) *sixBlocks { return (*sixBlocks)(unsafe.Pointer(&v[half])) }
	return of(&p.x), of(&p.y), of(&p.z), of(&p.t)
}

// transposeBlocks sets w, x, y and z.
func transposeBlocks(w, x, y, z, a, b, c, d *sixBlocks) {
	w[0], x[0], y[0], z[0] = transpose4(a[0], b[0], c[0], d[0])
	w[1], x[1], y[1], z[1] = transpose4(a[1], b[1], c[1], d[1])
	w[2], x[2], y[2], z[2] = transpose4(a[2], b[2], c[2], d[2])
	w[3], x[3], y[3], z[3] = transpose4(a[3], b[3], c[3], d[3])
	w[4], x[4], y[4], z[4] = transpose4(a[4], b[4], c[4], d[4])
	w[5], x[5], y[5], z[5] = transpose4(a[5], b[5], c[5], d[5])
}

func (*avx2) identity() bucket {
	one := int64(math.Float64bits(1))
	return bucket{{1: one, 2: one}}
}

func (*avx2) gather(p *vectorPoint[avx2], buckets []bucket, at *[lanes]uint32) {
	for half := range 2 {
		a, b, c, d := blocksOf(buckets, at[4*half:][:4])
		x, y, z, t := limbsOf(p, half)
		transposeBlocks(x, y, z, t, a, b, c, d)
	}
}

func (*avx2) scatter(p *vectorPoint[avx2], buckets []bucket, at *[lanes]uint32) {
	for half := range 2 {
		a, b, c, d := blocksOf(buckets, at[4*half:][:4])
		x, y, z, t := limbsOf(p, half)
		transposeBlocks(a, b, c, d, x, y, z, t)
	}
}

// AVX2 cannot convert a 64-bit integer to a float. But written over the low bits of
// anchors[k], whose last place is 2^limbStart[k], it is added to that float.
var anchors, limbMasks = func() (anchors, masks [6][4]uint64) {
	for k := range anchors {
		for lane := range 4 {
			anchors[k][lane] = math.Float64bits(math.Ldexp(1, int(limbStart[k])+52))
			masks[k][lane] = 1<<(limbStart[k+1]-limbStart[k]) - 1
		}
	}
	return anchors, masks
}()

func toLimb(k int, bits archsimd.Uint64x4) floats {
	anchor := archsimd.LoadUint64x4(&anchors[k])
	return bits.And(archsimd.LoadUint64x4(&limbMasks[k])).Or(anchor).AsFloat64x4().Sub(anchor.AsFloat64x4())
}

func quadRight(w archsimd.Uint64x4, n int) archsimd.Uint64x4 {
	return w.ShiftRight(archsimd.LoadUint64x4Slice(rightBy[n][:]))
}

func (z *avx2) load(from *[lanes]fp.Elt) {
	z[0].load((*fourRows)(unsafe.Pointer(&from[0])))
	z[1].load((*fourRows)(unsafe.Pointer(&from[4])))
}

// fourRows are four lanes' values, of four words each.
type fourRows [4]archsimd.Int64x4

func (z *quad) load(rows *fourRows) {
	a, b, c, d := transpose4(rows[0], rows[1], rows[2], rows[3])
	w0, w1, w2, w3 := a.AsUint64x4(), b.AsUint64x4(), c.AsUint64x4(), d.AsUint64x4()
	// The bit for 2^255 goes to the bottom as 19.
	top := quadRight(w3, 63).AsUint32x8().MulEvenWiden(archsimd.BroadcastUint32x8(19))
	z[0] = toLimb(0, w0).Add(toLimb(0, top))
	z[1] = toLimb(1, quadRight(w0, 43).Or(w1.ShiftAllLeft(21)))
	z[2] = toLimb(2, quadRight(w1, 21))
	z[3] = toLimb(3, w2)
	z[4] = toLimb(4, quadRight(w2, 42).Or(w3.ShiftAllLeft(22)))
	z[5] = toLimb(5, quadRight(w3, 21))
}

// Adding lifts[k] to limb k leaves in the float's low 52 bits that limb, plus the same limb of 4p, which makes it positive.
var lifts = func() (lifts [6][4]float64) {
	for k := range lifts {
		ofP := uint64(1)<<(limbStart[k+1]-limbStart[k]) - 1
		if k == 0 {
			ofP -= 18
		}
		for lane := range 4 {
			lifts[k][lane] = math.Ldexp(float64(1<<52+4*ofP), int(limbStart[k]))
		}
	}
	return lifts
}()

func fromLimb(k int, limb floats) archsimd.Uint64x4 {
	return lowBits(limb.Add(archsimd.LoadFloat64x4(&lifts[k])).AsUint64x4(), 52)
}

func (z *avx2) store(to *[lanes]fp.Elt) {
	z[0].store((*fourRows)(unsafe.Pointer(&to[0])))
	z[1].store((*fourRows)(unsafe.Pointer(&to[4])))
	archsimd.ClearAVXUpperBits()
}

func (z *quad) store(rows *fourRows) {
	// With what lies past 2^255 brought to the bottom first, no carry can take the value to 2^256.
	top := fromLimb(5, z[5])
	over := quadRight(top, 42)
	l0 := fromLimb(0, z[0]).Add(over.ShiftAllLeft(4)).Add(over.Add(over).Add(over))
	l1 := fromLimb(1, z[1]).Add(quadRight(l0, 43))
	l2 := fromLimb(2, z[2]).Add(quadRight(l1, 42))
	l3 := fromLimb(3, z[3]).Add(quadRight(l2, 43))
	l4 := fromLimb(4, z[4]).Add(quadRight(l3, 42))
	l5 := lowBits(top, 42).Add(quadRight(l4, 43))
	rows.set(lowBits(l0, 43).Or(l1.ShiftAllLeft(43)), quadRight(lowBits(l1, 42), 21).Or(l2.ShiftAllLeft(21)),
		lowBits(l3, 42).Or(l4.ShiftAllLeft(42)), quadRight(lowBits(l4, 43), 22).Or(l5.ShiftAllLeft(21)))
}
