package curve

import fp "github.com/cloudflare/circl/math/fp25519"

const lanes = 8

// A vector is eight field elements, in whatever form a processor multiplies best.
//
// Adding does not carry, so it loosens a value: a product has looseness 1, what is
// loaded has 2, and a sum or difference has that of its parts together. Factors'
// loosenesses may multiply to 12, and what is stored may have 4.
type vector[V any] interface {
	*V
	// The values that load takes and store gives may be anything below 2^256.
	load(from *[lanes]fp.Elt)
	// store also clears the registers' upper halves, which would slow other code.
	store(to *[lanes]fp.Elt)

	add(a, b *V)
	// butterfly sets the receiver to a+b, and difference to a-b. The receiver may
	// be a, and difference may be b.
	butterfly(difference, a, b *V)
	// The receiver of a product must not be one of its factors.
	multiply(a, b *V)
	square(a *V)

	// The rest ignore the receiver, and know the vector's form of a bucket.

	identity() bucket
	// gather loads buckets[at[lane]] into each lane of p.
	gather(p *vectorPoint[V], buckets []bucket, at *[lanes]uint32)
	// addToBuckets adds each lane of a to buckets[r.at[lane]], or subtracts it if
	// r.signs[lane] is -1 and not 0. A bucket that is named twice is spoilt.
	addToBuckets(r *registers[V], buckets []bucket, a *addend[V])
}

// An engine is a machine for some kind of vector.
type engine interface {
	decode(points []Affine, encodings [][32]byte)
	sum(terms []Term, bits int) Point
}

type engineKind struct {
	name             string
	new              func() engine
	fewestForBuckets int // terms; where the two methods of summing cross
}

// engines lists those that this processor runs, fastest first.
func engines() []engineKind {
	return append(processorEngines(), engineKind{"portable", newMachine[portable], 48})
}

// A machine is the working memory for one kind of vector.
type machine[V any, P vector[V]] struct {
	*registers[V]
	addends []addend[V]
	digits  [][lanes]int16
	windows []window
	fetched byte // keeps the compiler from dropping what fetch reads
	buckets []bucket
	stamps  []uint32 // for each bucket, the last addition that used it
}

// registers are apart because a large object without pointers starts on a cache
// line. Anywhere else, most loads of a vector would straddle two.
type registers[V any] struct {
	one, d, twoD, sqrtMinusOne V

	sum, difference, product V // the point to add: Y+X, Y-X and 2dT
	e, f, g, h               V
	next, running, weighed   vectorPoint[V]

	u, v    [Group / lanes]V
	squares [2][Group / lanes]V
	chain   [len(rootChain) + 1][Group / lanes]V

	bytes [4][lanes]fp.Elt
	signs [lanes]int64
	at    [lanes]uint32
}

func newMachine[V any, P vector[V]]() engine {
	r := new(registers[V])
	for v, value := range map[P]fp.Elt{&r.one: one, &r.d: d, &r.twoD: twoD, &r.sqrtMinusOne: sqrtMinusOne} {
		r.bytes[0] = each(value)
		v.load(&r.bytes[0])
	}
	return &machine[V, P]{registers: r}
}

func each[T any](v T) [lanes]T { return [...]T{v, v, v, v, v, v, v, v} }

// A bucket is one lane of a vectorPoint, in the vector's own form.
type bucket [3][8]int64

// A vectorPoint is eight Points.
type vectorPoint[V any] struct{ x, y, z, t V }

func (m *machine[V, P]) add(p, q *vectorPoint[V]) {
	r := m.registers
	P(&r.sum).butterfly(&r.difference, &q.y, &q.x)
	P(&r.product).multiply(&q.t, &r.twoD)
	P(&r.g).multiply(&p.z, &q.z)
	finishAdding[V, P](r, p, &r.g)
}

// finishAdding follows Point.finishAdding. It adds the point in r.sum, r.difference
// and r.product, given the product of the two Z coordinates.
func finishAdding[V any, P vector[V]](r *registers[V], p *vectorPoint[V], zz *V) {
	P(&p.y).butterfly(&p.x, &p.y, &p.x)
	P(&r.f).multiply(&p.t, &r.product)
	P(&r.e).multiply(&p.x, &r.difference)
	P(&r.h).multiply(&p.y, &r.sum)
	P(&r.g).add(zz, zz)
	P(&r.g).butterfly(&r.f, &r.g, &r.f)
	P(&r.h).butterfly(&r.e, &r.h, &r.e)
	P(&p.z).multiply(&r.f, &r.g)
	P(&p.x).multiply(&r.e, &r.f)
	P(&p.y).multiply(&r.g, &r.h)
	P(&p.t).multiply(&r.e, &r.h)
}

func (m *machine[V, P]) points(p *vectorPoint[V]) (points [lanes]Point) {
	c := &m.bytes
	for i, v := range [...]P{&p.x, &p.y, &p.z, &p.t} {
		v.store(&c[i])
	}
	for lane := range points {
		points[lane] = Point{c[0][lane], c[1][lane], c[2][lane], c[3][lane]}
	}
	return points
}
