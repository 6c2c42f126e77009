package curve

import (
	fp "github.com/cloudflare/circl/math/fp25519"
)

// Group is how many points Decode works on at once.
const Group = 32

// Decode sets points[i] to the point that encodings[i] encodes, or to the zero
// value if there is none. As ZIP 215 requires, it accepts y >= p and "-0".
func (w *Workspace) Decode(points []Affine, encodings [][32]byte) {
	for len(encodings) > 0 {
		n := min(Group, len(encodings))
		w.prepared().decode(points[:n], encodings[:n])
		points, encodings = points[n:], encodings[n:]
	}
}

// A decoder is working memory. It holds no pointers, as a large object without them
// starts on a cache line. Anywhere else, most loads of a vector would straddle two.
type decoder[V any, P vector[V]] struct {
	one, d, sqrtMinusOne V
	e, f, g, h           V

	u, v    [Group / lanes]V
	squares [2][Group / lanes]V
	chain   [len(rootChain) + 1][Group / lanes]V
	bytes   [4][lanes]fp.Elt
}

func newDecoder[V any, P vector[V]]() *decoder[V, P] {
	r := new(decoder[V, P])
	broadcast(P(&r.one), one)
	broadcast(P(&r.d), d)
	broadcast(P(&r.sqrtMinusOne), sqrtMinusOne)
	return r
}

// decode solves vx² = u, where u = y² - 1 and v = dy² + 1. If there is a
// solution then u(uv)^((p-5)/8) is one, or is one divided by sqrt(-1).
func (r *decoder[V, P]) decode(points []Affine, encodings [][32]byte) {
	vectors := divideUp(len(points), lanes)
	for i := range vectors {
		ys := &r.bytes[0]
		for lane := range min(lanes, len(points)-lanes*i) {
			ys[lane] = encodings[lanes*i+lane]
			ys[lane][31] &= 0x7f
			points[lanes*i+lane].y = ys[lane]
		}
		P(&r.e).load(ys)
		P(&r.f).square(&r.e)
		P(&r.g).multiply(&r.f, &r.d)
		P(&r.e).butterfly(&r.u[i], &r.f, &r.one)
		P(&r.v[i]).add(&r.g, &r.one)
		P(&r.chain[0][i]).multiply(&r.u[i], &r.v[i])
	}
	r.followChain(vectors)
	roots, misses := r.bytes[:2], r.bytes[2:]
	for i := range vectors {
		P(&r.e).multiply(&r.chain[len(rootChain)][i], &r.u[i])
		P(&r.f).multiply(&r.e, &r.sqrtMinusOne)
		P(&r.g).square(&r.e)
		P(&r.h).multiply(&r.g, &r.v[i])
		P(&r.h).butterfly(&r.g, &r.h, &r.u[i])
		P(&r.e).store(&roots[0])
		P(&r.f).store(&roots[1])
		P(&r.g).store(&misses[0])
		P(&r.h).store(&misses[1])
		for lane := range min(lanes, len(points)-lanes*i) {
			p, which := &points[lanes*i+lane], 0
			if !fp.IsZero(&misses[0][lane]) {
				which = 1
			}
			p.x = roots[which][lane]
			p.setSign(encodings[lanes*i+lane][31] >> 7)
			if !fp.IsZero(&misses[which][lane]) {
				*p = Affine{}
			}
		}
	}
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
	for step, link := range rootChain {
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
