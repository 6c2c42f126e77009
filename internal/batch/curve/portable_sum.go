package curve

import fp "github.com/cloudflare/circl/math/fp25519"

// A portableEngine adds to its buckets in place, one point at a time. With no
// vector instructions, moving eight at a time would only add work.
type portableEngine struct {
	*decoder[portable, *portable]
	terms   []portableTerm
	buckets []Point
	used    []bool // the other buckets are empty, whatever they hold
}

type portableTerm struct {
	addend addend[fp.Elt]
	scalar [32]byte
}

func newPortable() engine { return &portableEngine{decoder: newDecoder[portable]()} }

// widestPortable keeps one window's buckets in a core's own cache.
const widestPortable = 12

func cheapestWidth(terms, bits int) (width int) {
	least := 0
	for w := 1; w <= widestPortable; w++ {
		// Weighing a bucket takes two dear additions, but its first term is nearly free.
		if cost := divideUp(bits, w) * (terms + 2<<(w-1)); w == 1 || cost < least {
			width, least = w, cost
		}
	}
	return width
}

func (e *portableEngine) sum(terms []Term, bits int) Point {
	e.terms = resize(e.terms, len(terms))
	for i := range terms {
		var t fp.Elt
		p := &terms[i].Point
		fp.Mul(&t, &p.x, &p.y)
		setAddend(&e.terms[i].addend, &p.x, &p.y, &t)
		e.terms[i].scalar = terms[i].Scalar
	}
	width := cheapestWidth(len(terms), bits)
	e.buckets, e.used = resize(e.buckets, 1<<(width-1)), resize(e.used, 1<<(width-1))
	total := Identity()
	for n := divideUp(bits, width) - 1; n >= 0; n-- {
		e.fill(newWindow(n*width, width))
		// The bucket for digit k is in k of the running sums.
		total.Double(width)
		running, begun := Identity(), false
		for k := len(e.buckets) - 1; k >= 0; k-- {
			if e.used[k] {
				running.Add(&e.buckets[k])
				begun = true
			}
			if begun {
				total.Add(&running)
			}
		}
	}
	return total
}

func (e *portableEngine) fill(w window) {
	clear(e.used)
	for i := range e.terms {
		term := &e.terms[i]
		digit := w.digit(&term.scalar)
		switch k := max(digit, -digit) - 1; {
		case digit == 0:
		case e.used[k]:
			e.buckets[k].finishAdding(&term.addend, digit < 0)
		default:
			e.buckets[k].setAffine(&term.addend, digit < 0)
			e.used[k] = true
		}
	}
}

// setAffine sets p to q, whose Z is 1, or to its negative, as (4x:4y:4:4xy).
func (p *Point) setAffine(q *addend[fp.Elt], negate bool) {
	p.y, p.x, p.z = q.sum, q.difference, fp.Elt{4}
	if negate {
		p.y, p.x = q.difference, q.sum
	}
	fp.AddSub(&p.y, &p.x)
	fp.Mul(&p.t, &p.x, &p.y)
	fp.Add(&p.x, &p.x, &p.x)
	fp.Add(&p.y, &p.y, &p.y)
}
