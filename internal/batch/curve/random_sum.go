package curve

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// WeightBits bounds the size of a Weight: a sum of at most 8 multipliers of 128 bits.
const WeightBits = 131

// A Weight is how many times a point counts in a RandomSum.
type Weight struct {
	Low, High, Top uint64 // the size, least significant word first
	Negative       bool
}

// Term returns z times p, for a Sum of WeightBits bits.
func (z Weight) Term(p Affine) Term {
	term := Term{Point: p}
	if z.Negative {
		fp.Neg(&term.Point.x, &p.x)
	}
	binary.LittleEndian.PutUint64(term.Scalar[0:], z.Low)
	binary.LittleEndian.PutUint64(term.Scalar[8:], z.High)
	binary.LittleEndian.PutUint64(term.Scalar[16:], z.Top)
	return term
}

// A RandomSum sums points with secret random weights, which it draws itself. Take any
// errors in the group of prime order, one for each point, that are not all zero and do
// not depend on the weights. With these weights they cancel at most once in 2^127 times.
//
// A weight of 128 bits costs 11 additions or more. So a long sum first mixes its
// points into a few thousand bins, at 4 to 6 additions each, and gives such weights
// only to the bins. A point's weight is then the signed sum of its bins' multipliers.
// mixing.go shows why that is as safe.
type RandomSum struct {
	workspace *Workspace
	random    *rand.Rand

	mixing mixing // has no rounds if the sum is too short to gain from it
	mixer  mixer
	grid   grid
	// multipliers has one for each bin, by row and lane.
	multipliers [][lanes]multiplier

	spare [lanes]Affine
	terms []Term
	total Point
}

type multiplier struct{ low, high uint64 }

// NewRandomSum returns a sum for the goroutine that uses w. Call Begin first.
func NewRandomSum(w *Workspace) *RandomSum {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // documented never to fail
	return &RandomSum{workspace: w, random: rand.New(rand.NewChaCha8(seed)), mixer: w.prepared().newMixer()}
}

// Begin starts a sum with new secrets. A wrong guess of how many points it will
// have costs only time and memory.
func (s *RandomSum) Begin(expected int) { s.begin(cheapestMixing(expected)) }

func (s *RandomSum) begin(m mixing) {
	s.mixing, s.terms, s.total = m, s.terms[:0], Identity()
	s.emptyBins()
}

func (s *RandomSum) emptyBins() {
	s.multipliers = resize(s.multipliers, s.mixing.rows())
	for row := range s.multipliers {
		for lane := range lanes {
			s.multipliers[row][lane] = multiplier{s.random.Uint64(), s.random.Uint64()}
		}
	}
	s.mixer.reset(len(s.multipliers))
	s.grid.reset(s.mixing)
}

// Add adds points to the sum, and sets weights[i] to the weight of points[i]. A point
// that is not valid counts as the identity. Multiples of eight points cost least.
func (s *RandomSum) Add(points []Affine, weights []Weight) {
	if s.mixing.rounds == 0 {
		for i := range points {
			weights[i] = Weight{Low: s.random.Uint64(), High: s.random.Uint64()}
			if points[i].Valid() {
				s.terms = append(s.terms, weights[i].Term(points[i]))
			}
		}
		return
	}
	for len(points) > 0 {
		if s.grid.full() {
			// Each grid has its own secrets, so the chance for any one with errors bounds the whole.
			s.sumBins()
			s.emptyBins()
		}
		n := min(lanes, len(points))
		route := s.grid.draw(s.random)
		s.mixer.add(wholeVector(points[:n], &s.spare), route)
		s.weigh(weights[:n], route)
		points, weights = points[n:], weights[n:]
	}
}

// wholeVector returns eight valid points. It uses spare if it must put the identity
// in place of any that are missing or not valid.
func wholeVector(points []Affine, spare *[lanes]Affine) *[lanes]Affine {
	whole := len(points) == lanes
	for i := range points {
		whole = whole && points[i].Valid()
	}
	if whole {
		return (*[lanes]Affine)(points)
	}
	for lane := range spare {
		spare[lane] = Affine{y: one}
		if lane < len(points) && points[lane].Valid() {
			spare[lane] = points[lane]
		}
	}
	return spare
}

// weigh gives each lane the signed sum of the multipliers along its route.
func (s *RandomSum) weigh(weights []Weight, route []stop) {
	for lane := range weights {
		var low, high, top, carry uint64
		for _, stop := range route {
			to, negated := stop.lane(lane)
			m, mask := s.multipliers[stop.row][to], -negated
			low, carry = bits.Add64(low, m.low^mask, negated)
			high, carry = bits.Add64(high, m.high^mask, carry)
			top, _ = bits.Add64(top, mask, carry)
		}
		negative := top >> 63
		mask := -negative
		low, carry = bits.Add64(low^mask, 0, negative)
		high, carry = bits.Add64(high^mask, 0, carry)
		weights[lane] = Weight{low, high, top ^ mask + carry, negative == 1}
	}
}

// Finish returns the sum of the points times their weights.
func (s *RandomSum) Finish() Point {
	if s.mixing.rounds == 0 {
		return s.workspace.Sum(s.terms, multiplierBits)
	}
	s.sumBins()
	return s.total
}

// sumBins adds each bin, times its multiplier, to s.total.
func (s *RandomSum) sumBins() {
	// A term must be affine. One inversion serves all: on the way up each point is
	// scaled by the Zs before it, and on the way down divided by those and its own.
	s.terms = resize(s.terms, lanes*len(s.multipliers))
	product := one
	for row := range s.multipliers {
		for lane, bin := range s.mixer.row(row) {
			term := &s.terms[lanes*row+lane]
			fp.Mul(&term.Point.x, &bin.x, &product)
			fp.Mul(&term.Point.y, &bin.y, &product)
			fp.Mul(&product, &product, &bin.z)
			term.Scalar = bin.z // until the way down
		}
	}
	divisor := inverse(product)
	for i := len(s.terms) - 1; i >= 0; i-- {
		term, m := &s.terms[i], s.multipliers[i/lanes][i%lanes]
		fp.Mul(&term.Point.x, &term.Point.x, &divisor)
		fp.Mul(&term.Point.y, &term.Point.y, &divisor)
		fp.Mul(&divisor, &divisor, (*fp.Elt)(&term.Scalar))
		*term = Weight{Low: m.low, High: m.high}.Term(term.Point)
	}
	sum := s.workspace.Sum(s.terms, multiplierBits)
	s.total.Add(&sum)
}
