package curve

import (
	"math/bits"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// A Point is (X:Y:Z:T), with x = X/Z, y = Y/Z and xy = T/Z. The formulas are
// those of Hisil, Wong, Carter and Dawson, which hold for every pair of points.
type Point struct{ x, y, z, t fp.Elt }

// Identity returns the sum of no points.
func Identity() Point { return Point{y: one, z: one} }

func (p *Affine) extended() Point { return Point{p.x, p.y, one, times(p.x, p.y)} }

// IsIdentity reports whether p is the identity.
func (p *Point) IsIdentity() bool { return isZero(p.x) && isZero(minus(p.y, p.z)) }

// Equal reports whether p and q are the same point.
func (p *Point) Equal(q *Point) bool {
	return isZero(minus(times(p.x, q.z), times(q.x, p.z))) && isZero(minus(times(p.y, q.z), times(q.y, p.z)))
}

func (p *Point) onCurve() bool {
	left := minus(times(p.y, p.y), times(p.x, p.x))
	right := plus(times(p.z, p.z), times(d, times(p.t, p.t)))
	return !isZero(p.z) && isZero(minus(left, right)) && isZero(minus(times(p.x, p.y), times(p.z, p.t)))
}

// Add adds q to p.
func (p *Point) Add(q *Point) { p.add(q, false) }

// An addend is Y+X, Y-X and 2dT, the form in which a point is cheapest to add.
type addend[V any] struct{ sum, difference, product V }

func setAddend(a *addend[fp.Elt], x, y, t *fp.Elt) {
	a.sum, a.difference = *y, *x
	fp.AddSub(&a.sum, &a.difference)
	fp.Mul(&a.product, t, &twoD)
}

func (p *Affine) addend() (a addend[fp.Elt]) {
	var t fp.Elt
	fp.Mul(&t, &p.x, &p.y)
	setAddend(&a, &p.x, &p.y, &t)
	return a
}

func (p *Point) add(q *Point, negate bool) {
	var a addend[fp.Elt]
	setAddend(&a, &q.x, &q.y, &q.t)
	fp.Mul(&p.z, &p.z, &q.z)
	p.finishAdding(&a, negate)
}

// finishAdding adds or subtracts a point in seven multiplications.
// Its Z is 1, or has already been multiplied into p's.
func (p *Point) finishAdding(q *addend[fp.Elt], negate bool) {
	var e, h, zz, c fp.Elt
	sum, difference, f, g := &q.sum, &q.difference, &c, &zz
	if negate {
		sum, difference, f, g = difference, sum, g, f
	}
	fp.AddSub(&p.y, &p.x)
	fp.Mul(&c, &p.t, &q.product)
	fp.Mul(&e, &p.x, difference)
	fp.Mul(&h, &p.y, sum)
	fp.Add(&zz, &p.z, &p.z)
	fp.AddSub(&zz, &c)
	fp.AddSub(&h, &e)
	fp.Mul(&p.z, f, g)
	fp.Mul(&p.x, &e, f)
	fp.Mul(&p.y, g, &h)
	fp.Mul(&p.t, &e, &h)
}

// Double doubles p, n times.
func (p *Point) Double(n int) {
	for ; n > 0; n-- {
		var e, f, g, h fp.Elt
		fp.Add(&e, &p.x, &p.y)
		fp.Sqr(&h, &p.x)
		fp.Sqr(&g, &p.y)
		fp.Sqr(&f, &p.z)
		fp.Sqr(&e, &e)
		fp.AddSub(&h, &g)
		fp.Add(&f, &f, &f)
		fp.Sub(&e, &h, &e)
		fp.Add(&f, &f, &g)
		fp.Mul(&p.y, &g, &h)
		fp.Mul(&p.x, &e, &f)
		fp.Mul(&p.z, &f, &g)
		if n == 1 { // doubling does not read T
			fp.Mul(&p.t, &e, &h)
		}
	}
}

// Times returns n times p, for a small n.
func (p *Point) Times(n int) Point {
	if n == 0 {
		return Identity()
	}
	product := *p
	for bit := bits.Len(uint(n)) - 2; bit >= 0; bit-- {
		product.Double(1)
		if n>>bit&1 == 1 {
			product.Add(p)
		}
	}
	return product
}
