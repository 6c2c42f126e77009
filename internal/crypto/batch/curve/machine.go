//go:build goexperiment.simd && amd64

package curve

import fp "github.com/cloudflare/circl/math/fp25519"

// A summingVector can also move points between its lanes and buckets. These methods
// ignore the receiver.
type summingVector[V any] interface {
	vector[V]
	identity() bucket
	// gather and scatter move each lane of p from and to buckets[at[lane]].
	gather(p *vectorPoint[V], buckets []bucket, at *[lanes]uint32)
	scatter(p *vectorPoint[V], buckets []bucket, at *[lanes]uint32)
	// signed copies a, negated where signs has -1 and not 0.
	signed(to, a *addend[V], signs *[lanes]int64)
	// unroll prepares a, whose addend is set, for turned.
	unroll(a *turnable[V])
	// turned copies a, with its lanes moved and negated as a stop with that turn says.
	turned(to *addend[V], a *turnable[V], turn uint8)
	// weights does what weightsAlong does.
	weights(to *[lanes]Weight, multipliers []multiplierRow, route []stop)
}

// A turnable is an addend that will be turned several ways.
type turnable[V any] struct {
	addend[V]
	unrolled [6]unrolledLimb
}

// A machine is the engine for a processor's own vectors.
type machine[V any, P summingVector[V]] struct {
	decoder *decoder[V, P]
	*registers[V]
	addends []addend[V]
	digits  [][lanes]int16
	windows []window
	buckets []bucket
	stamps  []uint32 // for each bucket, the last addition that used it
	fetched byte
}

// registers are apart, like a decoder, so that they start on a cache line.
type registers[V any] struct {
	addend[V]
	unturned               turnable[V]
	twoD, e, f, g, h       V
	next, running, weighed vectorPoint[V]

	bytes [4][lanes]fp.Elt
	signs [lanes]int64
	at    [lanes]uint32
}

func newMachine[V any, P summingVector[V]]() engine {
	m := &machine[V, P]{decoder: newDecoder[V, P](), registers: new(registers[V])}
	broadcast(P(&m.twoD), twoD)
	return m
}

func (m *machine[V, P]) decoding() pointDecoder { return m.decoder }

// A bucket is one lane of a vectorPoint, in the vector's own form.
type bucket [3][8]int64

// A vectorPoint is eight Points.
type vectorPoint[V any] struct{ x, y, z, t V }

// loadAddend sets a to the points whose x and y are in m.bytes[0] and m.bytes[1].
func (m *machine[V, P]) loadAddend(a *addend[V]) {
	r := m.registers
	P(&a.difference).load(&r.bytes[0])
	P(&a.sum).load(&r.bytes[1])
	P(&r.e).multiply(&a.difference, &a.sum)
	P(&a.sum).butterfly(&a.difference, &a.sum, &a.difference)
	P(&a.product).multiply(&r.e, &r.twoD)
}

func (m *machine[V, P]) add(p, q *vectorPoint[V]) {
	r := m.registers
	P(&r.sum).butterfly(&r.difference, &q.y, &q.x)
	P(&r.product).multiply(&q.t, &r.twoD)
	P(&r.g).multiply(&p.z, &q.z)
	m.finishAdding(p, &r.g)
}

// finishAdding follows Point.finishAdding. It adds r.addend, given the product of
// the two Z coordinates.
func (m *machine[V, P]) finishAdding(p *vectorPoint[V], zz *V) {
	r := m.registers
	// In this order, a step seldom waits for the one before it.
	P(&p.y).butterfly(&p.x, &p.y, &p.x)
	P(&r.f).multiply(&p.t, &r.product)
	P(&r.g).add(zz, zz)
	P(&r.e).multiply(&p.x, &r.difference)
	P(&r.g).butterfly(&r.f, &r.g, &r.f)
	P(&r.h).multiply(&p.y, &r.sum)
	P(&p.z).multiply(&r.f, &r.g)
	P(&r.h).butterfly(&r.e, &r.h, &r.e)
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
