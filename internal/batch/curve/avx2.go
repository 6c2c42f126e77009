//go:build goexperiment.simd && amd64

package curve

import (
	"encoding/binary"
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

func (z *avx2) limbs() *[2][6][4]float64 { return (*[2][6][4]float64)(unsafe.Pointer(z)) }

func (*avx2) signed(to, a *addend[avx2], signs *[lanes]int64) {
	for half := range 2 {
		s := archsimd.LoadInt64x4Slice(signs[4*half:])
		flip := s.ShiftAllLeft(63)
		for k := range 6 {
			sum, difference := a.sum[half][k].AsInt64x4(), a.difference[half][k].AsInt64x4()
			swap := sum.Xor(difference).And(s)
			to.sum[half][k], to.difference[half][k] = sum.Xor(swap).AsFloat64x4(), difference.Xor(swap).AsFloat64x4()
			to.product[half][k] = a.product[half][k].AsInt64x4().Xor(flip).AsFloat64x4()
		}
	}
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

func (*avx2) turned(to, a *addend[avx2], turn uint8) {
	for half := range 2 {
		t := &quadTurns[turn%turns][half]
		high, negated := archsimd.LoadInt64x4(&t.high).ToMask(), archsimd.LoadInt64x4(&t.negated)
		rotation, flip := archsimd.LoadUint32x8(&t.rotation), negated.ShiftAllLeft(63)
		for k := range 6 {
			sum := a.sum[1][k].Merge(a.sum[0][k], high).AsInt64x4()
			difference := a.difference[1][k].Merge(a.difference[0][k], high).AsInt64x4()
			product := a.product[1][k].Merge(a.product[0][k], high).AsInt64x4()
			swap := sum.Xor(difference).And(negated)
			to.sum[half][k] = sum.Xor(swap).AsUint32x8().Permute(rotation).AsFloat64x4()
			to.difference[half][k] = difference.Xor(swap).AsUint32x8().Permute(rotation).AsFloat64x4()
			to.product[half][k] = product.Xor(flip).AsUint32x8().Permute(rotation).AsFloat64x4()
		}
	}
}

func (*avx2) weights(to *[lanes]Weight, multipliers []multiplierRow, route []stop) {
	weightsAlong(to, multipliers, route)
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

func (*avx2) identity() bucket {
	one := int64(math.Float64bits(1))
	return bucket{{1: one, 2: one}}
}

func (*avx2) gather(p *vectorPoint[avx2], buckets []bucket, at *[lanes]uint32) {
	for half := range 2 {
		a, b, c, d := blocksOf(buckets, at[4*half:][:4])
		x, y, z, t := limbsOf(p, half)
		for k := range a {
			x[k], y[k], z[k], t[k] = transpose4(a[k], b[k], c[k], d[k])
		}
	}
}

func (*avx2) scatter(p *vectorPoint[avx2], buckets []bucket, at *[lanes]uint32) {
	for half := range 2 {
		a, b, c, d := blocksOf(buckets, at[4*half:][:4])
		x, y, z, t := limbsOf(p, half)
		for k := range a {
			a[k], b[k], c[k], d[k] = transpose4(x[k], y[k], z[k], t[k])
		}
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
	for half := range z {
		z, rows := &z[half], (*[4]archsimd.Int64x4)(unsafe.Pointer(&from[4*half]))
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
}

func (z *avx2) store(to *[lanes]fp.Elt) {
	archsimd.ClearAVXUpperBits()
	const m42, m43 = 1<<42 - 1, 1<<43 - 1
	for lane := range to {
		f, i := &z.limbs()[lane/4], lane&3
		// Whole multiples of p bring the top limb to between 2^41 and 3*2^41, so that
		// no carry can take the value below 0 or to 2^256.
		l5 := int64(f[5][i] * 0x1p-213)
		multiples := (l5 - 1<<41) >> 42
		l0 := int64(f[0][i]) + 19*multiples
		l1 := int64(f[1][i]*0x1p-43) + l0>>43
		l2 := int64(f[2][i]*0x1p-85) + l1>>42
		l3 := int64(f[3][i]*0x1p-128) + l2>>43
		l4 := int64(f[4][i]*0x1p-170) + l3>>42
		l5 += l4>>43 - multiples<<42
		binary.LittleEndian.PutUint64(to[lane][0:], uint64(l0&m43|l1<<43))
		binary.LittleEndian.PutUint64(to[lane][8:], uint64(l1&m42>>21|l2<<21))
		binary.LittleEndian.PutUint64(to[lane][16:], uint64(l3&m42|l4<<42))
		binary.LittleEndian.PutUint64(to[lane][24:], uint64(l4&m43>>22|l5<<21))
	}
}
