package curve

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"

	fp "github.com/cloudflare/circl/math/fp25519"
)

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
	grid   grid
	now    Mark

	routes  []stop
	touched byte // keeps the compiler from dropping reads
	spare   [lanes]Affine
	weights [lanes]Weight
	terms   []Term // the points if there is no mixing, or else working memory
}

// A Mark is a RandomSum at one moment, in up to 1.7 MB. The zero value is ready to use.
type Mark struct {
	terms       int   // how many, if there is no mixing
	fullGrids   Point // their sum
	bins        mixer
	multipliers []multiplierRow
}

// NewRandomSum returns a sum for the goroutine that uses w. Call Begin first.
func NewRandomSum(w *Workspace) *RandomSum {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // documented never to fail
	return &RandomSum{workspace: w, random: rand.New(rand.NewChaCha8(seed)), now: Mark{bins: w.prepared().newMixer()}}
}

// Begin starts a sum with new secrets. A wrong guess of how many points it will
// have costs only time and memory.
func (s *RandomSum) Begin(expected int) { s.begin(cheapestMixing(expected)) }

func (s *RandomSum) begin(m mixing) {
	s.mixing, s.terms, s.now.fullGrids = m, s.terms[:0], Identity()
	s.emptyBins()
}

func (s *RandomSum) emptyBins() {
	multipliers := resize(s.now.multipliers, s.mixing.rows())
	for row := range multipliers {
		multipliers[row].draw(s.random)
	}
	s.now.multipliers = multipliers
	s.now.bins.reset(len(multipliers))
	s.grid.reset(s.mixing, s.random)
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
			s.now.fullGrids = s.SumAt(&s.now)
			s.emptyBins()
		}
		for route := range slices.Chunk(s.drawAhead(divideUp(len(points), lanes)), s.mixing.rounds) {
			n := min(lanes, len(points))
			s.now.bins.add(wholeVector(points[:n], &s.spare), route)
			s.now.bins.weights(&s.weights, s.now.multipliers, route)
			copy(weights[:n], s.weights[:])
			points, weights = points[n:], weights[n:]
		}
	}
}

// drawAhead returns the routes of the next few vectors, one after another, with their rows
// in the cache. The rest of a scan has pushed those out since their last use.
func (s *RandomSum) drawAhead(vectors int) []stop {
	const few = 4
	s.routes = s.routes[:0]
	for range min(few, vectors, len(s.grid.free)) {
		s.routes = append(s.routes, s.grid.draw(s.random)...)
	}
	var touched int64
	for _, stop := range s.routes {
		row := &s.now.multipliers[stop.row]
		touched += row[0][0] + row[1][0] + row[2][0]
	}
	s.touched = byte(touched) + s.now.bins.touch(s.routes)
	return s.routes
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

// Finish returns the sum of the points times their weights.
func (s *RandomSum) Finish() Point {
	s.now.terms = len(s.terms)
	return s.SumAt(&s.now)
}

// Mark records the sum so far in m, at the cost of a copy.
func (s *RandomSum) Mark(m *Mark) {
	m.terms, m.fullGrids = len(s.terms), s.now.fullGrids
	m.multipliers = append(m.multipliers[:0], s.now.multipliers...)
	m.bins = s.now.bins.copy(m.bins)
}

// SumAt returns what Finish would have when m was marked, which must be since Begin.
func (s *RandomSum) SumAt(m *Mark) Point {
	if s.mixing.rounds == 0 {
		return s.workspace.Sum(s.terms[:m.terms], multiplierBits)
	}
	s.listBins(m)
	sum := s.workspace.Sum(s.terms, multiplierBits)
	sum.Add(&m.fullGrids)
	return sum
}

// listBins sets s.terms to the bins and their multipliers.
func (s *RandomSum) listBins(m *Mark) {
	// A term must be affine. One inversion serves all: on the way up each point is
	// scaled by the Zs before it, and on the way down divided by those and its own.
	s.terms = resize(s.terms, lanes*len(m.multipliers))
	product := one
	for row := range m.multipliers {
		for lane, bin := range m.bins.row(row) {
			term := &s.terms[lanes*row+lane]
			fp.Mul(&term.Point.x, &bin.x, &product)
			fp.Mul(&term.Point.y, &bin.y, &product)
			fp.Mul(&product, &product, &bin.z)
			term.Scalar = bin.z // until the way down
		}
	}
	divisor := inverse(product)
	for i := len(s.terms) - 1; i >= 0; i-- {
		term, row, lane := &s.terms[i], &m.multipliers[i/lanes], i%lanes
		fp.Mul(&term.Point.x, &term.Point.x, &divisor)
		fp.Mul(&term.Point.y, &term.Point.y, &divisor)
		fp.Mul(&divisor, &divisor, (*fp.Elt)(&term.Scalar))
		*term = weightOf(row[0][lane], row[1][lane], row[2][lane]).Term(term.Point)
	}
}
