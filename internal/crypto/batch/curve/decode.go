package curve

import (
	"encoding/binary"
	"math/bits"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// Group is how many points Decode works on at once.
const Group = 32

// Decode sets points[i] to the point that encodings[i] encodes, or to the zero
// value if there is none. As ZIP 215 requires, it accepts y >= p and "-0".
func (w *Workspace) Decode(points []Affine, encodings [][32]byte) {
	for len(encodings) > 0 {
		n := min(Group, len(encodings))
		w.prepared().decoding().takeRoots(points[:n], encodings[:n])
		points, encodings = points[n:], encodings[n:]
	}
}

// A pointDecoder is a decoder, whatever its vector.
type pointDecoder interface {
	takeRoots(points []Affine, encodings [][32]byte)
	newSolver() hintSolver
}

// A decoder is working memory. It holds no pointers, as a large object without them
// starts on a cache line. Anywhere else, most loads of a vector would straddle two.
type decoder[V any, P vector[V]] struct {
	equation[V, P]
	sqrtMinusOne, e, f, g V

	u, v    [Group / lanes]V
	squares [2][Group / lanes]V
	chain   [len(rootChain) + 1][Group / lanes]V
	bytes   [4][lanes]fp.Elt
}

func newDecoder[V any, P vector[V]]() *decoder[V, P] {
	r := new(decoder[V, P])
	r.prepare()
	broadcast(P(&r.sqrtMinusOne), sqrtMinusOne)
	return r
}

func (r *decoder[V, P]) decoding() pointDecoder { return r }

// equation is the curve's equation for x, given y: vx² = u, where u = y² - 1 and
// v = dy² + 1. No y makes v zero.
type equation[V any, P vector[V]] struct {
	one, d, first, second V
}

func (e *equation[V, P]) prepare() {
	e.constant(&e.one, one)
	e.constant(&e.d, d)
}

// constant sets every lane to value, with the looseness of a product.
func (e *equation[V, P]) constant(to *V, value fp.Elt) {
	broadcast(P(&e.first), value)
	broadcast(P(&e.second), one)
	P(to).multiply(&e.first, &e.second)
}

// coefficients finds u and v, each of looseness 2.
func (e *equation[V, P]) coefficients(u, v *V, ys *[lanes]fp.Elt) {
	P(&e.first).load(ys)
	P(&e.second).square(&e.first)
	P(v).multiply(&e.second, &e.d)
	P(&e.first).butterfly(u, &e.second, &e.one)
	P(v).add(v, &e.one)
}

// misses gives vx² - u and vx² + u.
func (e *equation[V, P]) misses(minus, plus, x, u, v *V) {
	P(&e.first).square(x)
	P(&e.second).multiply(&e.first, v)
	P(plus).butterfly(minus, &e.second, u)
}

// takeRoots decodes up to a Group of points. If vx² = u has a solution then
// u(uv)^((p-5)/8) is one, or is one divided by sqrt(-1).
func (r *decoder[V, P]) takeRoots(points []Affine, encodings [][32]byte) {
	vectors := divideUp(len(points), lanes)
	for i := range vectors {
		ys := &r.bytes[0]
		beforeCopying()
		for lane := range min(lanes, len(points)-lanes*i) {
			setY(&ys[lane], &encodings[lanes*i+lane])
		}
		r.coefficients(&r.u[i], &r.v[i], ys)
		P(&r.chain[0][i]).multiply(&r.u[i], &r.v[i])
	}
	r.followChain(vectors)
	roots, misses := r.bytes[:2], r.bytes[2:]
	for i := range vectors {
		P(&r.e).multiply(&r.chain[len(rootChain)][i], &r.u[i])
		r.misses(&r.f, &r.g, &r.e, &r.u[i], &r.v[i])
		P(&r.f).store(&misses[0])
		P(&r.g).store(&misses[1])
		P(&r.f).multiply(&r.e, &r.sqrtMinusOne)
		P(&r.e).store(&roots[0])
		P(&r.f).store(&roots[1])
		for lane := range min(lanes, len(points)-lanes*i) {
			p, which := &points[lanes*i+lane], 0
			if !vanishes(&misses[0][lane]) {
				which = 1
			}
			if vanishes(&misses[which][lane]) {
				p.set(&roots[which][lane], &encodings[lanes*i+lane])
			} else {
				*p = Affine{}
			}
		}
	}
}

const low255 = 1<<63 - 1 // the top word's part in the low 255 bits

func wordsOf(e *[32]byte) (_, _, _, _ uint64) {
	return binary.LittleEndian.Uint64(e[0:]), binary.LittleEndian.Uint64(e[8:]),
		binary.LittleEndian.Uint64(e[16:]), binary.LittleEndian.Uint64(e[24:])
}

func setY(y *fp.Elt, encoding *[32]byte) {
	*y = *encoding
	y[31] = encoding[31] & 0x7f
}

// vanishes reports whether e is 0, p or 2p, the multiples of p below 2^256. It is
// fp.IsZero without two calls into assembly.
func vanishes(e *fp.Elt) bool {
	w0, w1, w2, w3 := wordsOf((*[32]byte)(e))
	if w1&w2 == 1<<64-1 {
		return w0 == 1<<64-19 && w3 == low255 || w0 == 1<<64-38 && w3 == 1<<64-1
	}
	return w0|w1|w2|w3 == 0
}

// set makes p the point that encoding encodes, given its x or the negative of it.
func (p *Affine) set(x *fp.Elt, encoding *[32]byte) {
	setY(&p.y, encoding)
	sign := encoding[31] >> 7
	w0, w1, w2, w3 := wordsOf((*[32]byte)(x))
	if w3&low255 == low255 { // it may take more than one step to reduce
		p.x = *x
		p.setSign(sign)
		return
	}
	// Signs are random, so branches would be mispredicted. With p = 2^255 - 19, x is
	// reduced by clearing bit 255 for 19, and negated by flipping 255 bits less 18.
	top := w3 >> 63
	flip := -((w0 ^ top ^ uint64(sign)) & 1)
	w0, carry := bits.Add64(w0, 19*top+18&flip, 0)
	w1, carry = bits.Add64(w1, 0, carry)
	w2, carry = bits.Add64(w2, 0, carry)
	w3 += carry
	binary.LittleEndian.PutUint64(p.x[0:], w0^flip)
	binary.LittleEndian.PutUint64(p.x[8:], w1^flip)
	binary.LittleEndian.PutUint64(p.x[16:], w2^flip)
	binary.LittleEndian.PutUint64(p.x[24:], (w3^flip)&low255)
}

// A link of an addition chain squares the running value some times and then
// multiplies it by an earlier one. Value 0 is the input, and link i gives value i+1.
type link struct{ squarings, times int }

// rootChain raises to (p-5)/8 = 2^252 - 3, by way of exponents 2^k - 1 for
// k = 2, 3, 5, 10, 20, 25, 50, 100, 125 and 250.
var rootChain = [...]link{{1, 0}, {1, 0}, {2, 1}, {5, 3}, {10, 4}, {5, 3}, {25, 6}, {50, 7}, {25, 6}, {125, 9}, {2, 0}}

// followChain fills in r.chain for its first vectors. Each squaring waits for the
// last, so taking the vectors in turn keeps the multipliers busy.
func (r *decoder[V, P]) followChain(vectors int) {
	for step, link := range rootChain[:] {
		from := &r.chain[step]
		for turn := range link.squarings {
			to := &r.squares[turn%2]
			for i := range vectors {
				P(&to[i]).square(&from[i])
			}
			from = to
		}
		for i := range vectors {
			P(&r.chain[step+1][i]).multiply(&from[i], &r.chain[link.times][i])
		}
	}
}
