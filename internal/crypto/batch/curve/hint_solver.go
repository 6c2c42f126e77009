package curve

import fp "github.com/cloudflare/circl/math/fp25519"

// A solver finds four numbers X from their squares a and their sum s.
//
// The four are the roots of G(z) = z⁴ - sz³ + e₂z² - e₃z + e₄, so each is
//
//	X = (a² + e₂a + e₄) / (sa + e₃).
//
// Their squares are the roots of G(z)G(-z), whose coefficients σ₁ to σ₄ are known.
// Comparing them gives
//
//	σ₁ = s² - 2e₂,   σ₂ = e₂² - 2se₃ + 2e₄,   σ₃ = e₃² - 2e₂e₄,   σ₄ = e₄².
//
// The first gives e₂. The second gives e₄ = r + se₃, where r = (σ₂ - e₂²)/2. Then
// the last two are quadratics in e₃, and eliminating its square leaves
//
//	e₃ = (σ₄ - r² - s²(2e₂r + σ₃)) / 2s(r + e₂s²).
//
// Each lane takes one hint, so a Group of points is PerHint vectors. Like a decoder,
// a solver holds no pointers. Numbers in brackets are loosenesses.
type solver[V any, P vector[V]] struct {
	equation[V, P]
	zero, half, spare V
	t                 [8]V

	// For each hint.
	s, e2, r, e3Top, e3Bottom [HintedRun / Group]V
	// For each point. The fraction is x, and its top replaces a.
	u, v, top, bottom [HintedRun / lanes]V

	products [HintedRun/lanes + 8]V // for invert: each level is half the last, rounded up
	bytes    [PerHint + 1][lanes]fp.Elt
}

func (*decoder[V, P]) newSolver() hintSolver {
	h := new(solver[V, P])
	h.prepare()
	h.constant(&h.half, inverse(small(2)))
	return h
}

func (h *solver[V, P]) solve(points []Affine, encodings [][32]byte, hints []byte, missed []int) []int {
	groups := len(points) / Group
	for g := range groups {
		h.load(g, (*[Group][32]byte)(encodings[Group*g:]), hints[lanes*HintSize*g:])
		h.findCoefficients(g)
	}
	h.invert(h.e3Bottom[:groups])
	for g := range groups {
		h.findFractions(g)
	}
	h.invert(h.bottom[:PerHint*groups])
	for g := range groups {
		missed = h.accept(g, points, encodings, missed)
	}
	return missed
}

// four returns the vectors of group g.
func four[V any](vectors *[HintedRun / lanes]V, g int) *[PerHint]V {
	return (*[PerHint]V)(vectors[PerHint*g:])
}

func (h *solver[V, P]) load(g int, encodings *[Group][32]byte, hints []byte) {
	u, v, a := four(&h.u, g), four(&h.v, g), four(&h.top, g)
	ys, sums := h.bytes[:PerHint], &h.bytes[PerHint]
	beforeCopying()
	for lane := range lanes {
		for i := range PerHint {
			setY(&ys[i][lane], &encodings[PerHint*lane+i])
		}
		sums[lane] = fp.Elt(hints[HintSize*lane:])
	}
	for i := range PerHint {
		h.coefficients(&u[i], &v[i], &ys[i])
	}
	for i := range PerHint {
		P(&a[i]).multiply(&u[i], &v[i])
	}
	P(&h.s[g]).load(sums)
}

// findCoefficients finds e₂, r, and e₃ as a fraction.
func (h *solver[V, P]) findCoefficients(g int) {
	a, s, e2, r := four(&h.top, g), &h.s[g], &h.e2[g], &h.r[g]
	sum01, sum23, times01, times23 := &h.t[0], &h.t[1], &h.t[2], &h.t[3]
	ss, sigma, t, w := &h.t[4], &h.t[5], &h.t[6], &h.t[7]
	P(sum01).add(&a[0], &a[1])
	P(sum23).add(&a[2], &a[3])
	P(ss).square(s)
	P(times01).multiply(&a[0], &a[1])
	P(times23).multiply(&a[2], &a[3])

	P(sigma).add(sum01, sum23)
	P(&h.spare).butterfly(t, ss, sigma) // [5]
	P(e2).multiply(t, &h.half)

	P(sigma).multiply(sum01, sum23)
	P(sigma).add(sigma, times01)
	P(sigma).add(sigma, times23)
	P(w).square(e2)
	P(&h.spare).butterfly(t, sigma, w) // [4]
	P(r).multiply(t, &h.half)

	P(sigma).multiply(times01, sum23)
	P(t).multiply(times23, sum01)
	P(sigma).add(sigma, t)
	P(t).multiply(e2, r)
	P(w).multiply(e2, ss)
	P(sigma).add(sigma, t)
	P(sigma).add(sigma, t) // 2e₂r + σ₃ [4]
	P(w).add(w, r)
	P(w).add(w, w) // [4]
	P(&h.e3Bottom[g]).multiply(w, s)
	P(t).multiply(ss, sigma)
	P(w).square(r)
	P(sigma).multiply(times01, times23)
	P(t).add(t, w)
	P(&h.spare).butterfly(&h.e3Top[g], sigma, t) // [3]
}

// findFractions finds each x = X/v as a fraction, once e3Bottom is inverted.
func (h *solver[V, P]) findFractions(g int) {
	a, v, bottom := four(&h.top, g), four(&h.v, g), four(&h.bottom, g)
	e3, e4, sa, t, w := &h.t[0], &h.t[1], &h.t[2], &h.t[3], &h.t[4]
	P(e3).multiply(&h.e3Top[g], &h.e3Bottom[g])
	P(e4).multiply(&h.s[g], e3)
	P(e4).add(e4, &h.r[g])
	for i := range PerHint {
		P(sa).multiply(&h.s[g], &a[i])
		P(t).add(&a[i], &h.e2[g])
		P(w).multiply(t, &a[i])
		P(sa).add(sa, e3)
		P(&bottom[i]).multiply(sa, &v[i])
		P(&a[i]).add(w, e4) // [3]
	}
}

// accept sets the points of group g whose proposed x satisfies the curve's equation.
func (h *solver[V, P]) accept(g int, points []Affine, encodings [][32]byte, missed []int) []int {
	u, v, top, inverse := four(&h.u, g), four(&h.v, g), four(&h.top, g), four(&h.bottom, g)
	x, miss := h.t[:PerHint], h.t[PerHint:]
	for i := range PerHint {
		P(&x[i]).multiply(&top[i], &inverse[i])
	}
	for i := range PerHint {
		h.misses(&miss[i], &h.spare, &x[i], &u[i], &v[i])
	}
	for i := range PerHint {
		P(&x[i]).store(&h.bytes[0])
		P(&miss[i]).store(&h.bytes[1])
		for lane := range lanes {
			at := Group*g + PerHint*lane + i
			if vanishes(&h.bytes[1][lane]) {
				points[at].set(&h.bytes[0][lane], &encodings[at])
			} else {
				missed = append(missed, at)
			}
		}
	}
	return missed
}

// invert replaces each value by its inverse, with one true inversion and three
// products for each. It takes a zero for one.
func (h *solver[V, P]) invert(values []V) {
	if h.invertByHalves(values, h.products[:]) {
		return
	}
	// A zero would spoil all the others, and it is rare, so only now look for it.
	for i := range values {
		P(&values[i]).store(&h.bytes[0])
		for lane := range lanes {
			if vanishes(&h.bytes[0][lane]) {
				h.bytes[0][lane] = one
			}
		}
		P(&values[i]).load(&h.bytes[0])
	}
	h.invertByHalves(values, h.products[:])
}

// invertByHalves inverts the products of pairs, which gives both inverses of each
// pair. If any value is zero it reports false, and changes none.
func (h *solver[V, P]) invertByHalves(values, spare []V) bool {
	if len(values) == 1 {
		return h.invertLanes(&values[0])
	}
	pairs, odd := len(values)/2, len(values)%2
	products := spare[:pairs+odd]
	for i := range pairs {
		P(&products[i]).multiply(&values[2*i], &values[2*i+1])
	}
	copy(products[pairs:], values[2*pairs:])
	if !h.invertByHalves(products, spare[len(products):]) {
		return false
	}
	for i := range pairs {
		P(&h.spare).add(&values[2*i], &h.zero) // a copy, without beforeCopying
		P(&values[2*i]).multiply(&products[i], &values[2*i+1])
		P(&values[2*i+1]).multiply(&products[i], &h.spare)
	}
	copy(values[2*pairs:], products[pairs:])
	return true
}

func (h *solver[V, P]) invertLanes(z *V) bool {
	values, before := &h.bytes[0], &h.bytes[1]
	P(z).store(values)
	product := one
	for i := range values {
		before[i], product = product, times(product, values[i])
	}
	if vanishes(&product) {
		return false
	}
	product = inverse(product)
	for i := lanes - 1; i >= 0; i-- {
		values[i], product = times(product, before[i]), times(product, values[i])
	}
	P(z).load(values)
	return true
}
