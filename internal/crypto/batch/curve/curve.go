// Package curve does the two costly steps of batch verification on edwards25519:
// decoding many points, and summing many multiples of points. Nothing here runs in
// constant time: points are public, and a RandomSum's secrets serve for one sum only.
//
// The work is done on vectors of eight field elements (vector.go). The portable
// vector mostly uses CIRCL's field arithmetic, and sums one point at a time. A build
// with GOEXPERIMENT=simd adds vectors for AVX2 and AVX-512, which share their ways
// to sum (buckets.go, vector_mixer.go), and uses the best that the processor runs.
// CIRCL checks that each sum lies on the curve.
package curve

import (
	"slices"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// A Workspace holds the working memory of Decode and Sum, for one goroutine.
// The zero value is ready to use.
type Workspace struct {
	kind   engineKind
	engine engine
	short  summer // for sums too short to gain from the engine
}

func (w *Workspace) use(kind engineKind) { w.kind, w.engine = kind, kind.new() }

func (w *Workspace) prepared() engine {
	if w.engine == nil {
		w.use(engines()[0])
	}
	return w.engine
}

// An Affine is a point on the curve, or the zero value, which is no point.
type Affine struct {
	x, y fp.Elt
}

// Valid reports whether p is a point. (0, 0) is not on the curve.
func (p *Affine) Valid() bool {
	// The first word nearly always settles it, without a call.
	return [8]byte(p.y[:]) != [8]byte{} || *p != Affine{}
}

// setSign negates x if need be, so that its lowest bit is sign.
func (p *Affine) setSign(sign byte) {
	var negated fp.Elt
	fp.Modp(&p.x)
	fp.Neg(&negated, &p.x)
	fp.Cmov(&p.x, &negated, uint(p.x[0]&1^sign))
}

// SmallOrder reports whether 8p is the identity.
func (p *Affine) SmallOrder() bool {
	// Orders 1, 2 and 4 have xy = 0. Order 8 doubles to y = 0, so x² + y² = 0.
	return isZero(times(times(p.x, p.y), plus(times(p.x, p.x), times(p.y, p.y))))
}

// The curve is -x² + y² = 1 + dx²y², with d = -121665/121666.
var (
	one  = small(1)
	d    = times(minus(fp.Elt{}, small(121665)), inverse(small(121666)))
	twoD = plus(d, d)

	sqrtMinusOne = func() (root fp.Elt) {
		minusOne := minus(fp.Elt{}, one)
		fp.InvSqrt(&root, &minusOne, &one)
		return root
	}()
)

// Base is the generator of the group of prime order: y is 4/5, and x is even.
var Base = func() (p Affine) {
	p.y = times(small(4), inverse(small(5)))
	u, v := minus(times(p.y, p.y), one), plus(times(d, times(p.y, p.y)), one)
	fp.InvSqrt(&p.x, &u, &v)
	p.setSign(0)
	return p
}()

// These read better than CIRCL's pointer forms, and serve where copying is no cost.

func small(n uint32) fp.Elt        { return fp.Elt{byte(n), byte(n >> 8), byte(n >> 16), byte(n >> 24)} }
func plus(a, b fp.Elt) (z fp.Elt)  { fp.Add(&z, &a, &b); return z }
func minus(a, b fp.Elt) (z fp.Elt) { fp.Sub(&z, &a, &b); return z }
func times(a, b fp.Elt) (z fp.Elt) { fp.Mul(&z, &a, &b); return z }
func inverse(a fp.Elt) (z fp.Elt)  { fp.Inv(&z, &a); return z }
func isZero(a fp.Elt) bool         { return fp.IsZero(&a) }

func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }
