package curve

import fp "github.com/cloudflare/circl/math/fp25519"

type portableEngine struct {
	*decoder[portable, *portable]
	summer
}

// A summer adds to its buckets in place, one point at a time. With no vector
// instructions, moving eight at a time would only add work.
type summer struct {
	terms   []portableTerm
	buckets []Point
	used    []bool // the other buckets are empty, whatever they hold
}

type portableTerm struct {
	addend addend[fp.Elt]
	scalar [32]byte
}

func newPortable() engine { return &portableEngine{decoder: newDecoder[portable]()} }

const (
	widestPortable   = 12 // keeps one window's buckets in a core's own cache
	fewestForBuckets = 48 // terms
)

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

func (s *summer) sum(terms []Term, bits int) Point {
	if len(terms) < fewestForBuckets {
		return s.sumByTables(terms, bits)
	}
	s.terms = resize(s.terms, len(terms))
	for i := range terms {
		s.terms[i] = portableTerm{terms[i].Point.addend(), terms[i].Scalar}
	}
	width := cheapestWidth(len(terms), bits)
	s.buckets, s.used = resize(s.buckets, 1<<(width-1)), resize(s.used, 1<<(width-1))
	total := Identity()
	for n := divideUp(bits, width) - 1; n >= 0; n-- {
		s.fill(newWindow(n*width, width))
		// The bucket for digit k is in k of the running sums.
		total.Double(width)
		running, begun := Identity(), false
		for k := len(s.buckets) - 1; k >= 0; k-- {
			if s.used[k] {
				running.Add(&s.buckets[k])
				begun = true
			}
			if begun {
				total.Add(&running)
			}
		}
	}
	return total
}

func (s *summer) fill(w window) {
	clear(s.used)
	for i := range s.terms {
		term := &s.terms[i]
		digit := w.digit(&term.scalar)
		switch k := max(digit, -digit) - 1; {
		case digit == 0:
		case s.used[k]:
			s.buckets[k].finishAdding(&term.addend, digit < 0)
		default:
			s.buckets[k].setAffine(&term.addend, digit < 0)
			s.used[k] = true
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

func (s *summer) sumByTables(terms []Term, bits int) Point {
	const width, size = 4, 8
	s.buckets = resize(s.buckets, size*len(terms))
	for i := range terms {
		table := s.buckets[size*i:][:size]
		table[0] = terms[i].Point.extended()
		for k := 1; k < size; k++ {
			table[k] = table[k-1]
			table[k].Add(&table[0])
		}
	}
	total := Identity()
	for n := divideUp(bits, width) - 1; n >= 0; n-- {
		total.Double(width)
		window := newWindow(n*width, width)
		for i := range terms {
			if digit := window.digit(&terms[i].Scalar); digit != 0 {
				total.add(&s.buckets[size*i+max(digit, -digit)-1], digit < 0)
			}
		}
	}
	return total
}
