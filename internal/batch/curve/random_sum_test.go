package curve

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

func seededSum() *RandomSum {
	s := NewRandomSum(&workspace)
	s.random = rand.New(rand.NewPCG(1, 2))
	return s
}

func randomPoints(n int) (points []Affine) {
	for _, term := range randomTerms(n, 1) {
		points = append(points, term.Point)
	}
	return points
}

func TestRandomSumIsTheSumWithTheWeightsThatItGives(t *testing.T) {
	points := randomPoints(700)
	points[5], points[64], points[65] = Affine{}, points[63], Affine{y: one}
	eachPath(func(path string) {
		s := seededSum()
		for _, m := range append(mixings[:], mixing{}) {
			expected := len(points)
			if m.rounds >= 9 {
				expected = 100 // so that the routes run out
			}
			s.begin(m, expected)
			weights := make([]Weight, len(points))
			for from, n := 0, 0; from < len(points); from, n = from+n, n+1 {
				to := min(len(points), from+n)
				s.Add(points[from:to], weights[from:to])
			}
			var terms []Term
			for i, z := range weights {
				if z.Top>>(WeightBits-128) != 0 || z.High == 0 {
					t.Fatalf("%s, %v: weight %d is %v", path, m, i, z)
				}
				if points[i].Valid() {
					terms = append(terms, z.Term(points[i]))
				}
			}
			if got, want := s.Finish(), workspace.Sum(terms, WeightBits); !got.Equal(&want) {
				t.Errorf("%s, %v: wrong sum", path, m)
			}
		}
	})
}

func TestNoMixingIsWeakerThanItsProofNeeds(t *testing.T) {
	power := func(base, exponent int) *big.Int {
		return new(big.Int).Exp(big.NewInt(int64(base)), big.NewInt(int64(exponent)), nil)
	}
	for _, m := range mixings {
		if new(big.Int).Lsh(power(3, m.rounds), 129).Cmp(power(turns*m.rows, 2*m.rounds)) > 0 {
			t.Errorf("%v: four errors cancel more often than once in 2^129 times", m)
		}
		if power(m.mostVectors(), 2).Cmp(power(m.rows, m.rounds)) > 0 {
			t.Errorf("%v: %d independent routes might be distinct less than half the time", m, m.mostVectors())
		}
	}
}

// With mixings this weak, a pair of errors would cancel dozens of times if routes could
// repeat. For four, the proof allows 0.2 times on average.
func TestErrorsCancelInTheBinsNoMoreOftenThanProven(t *testing.T) {
	const trials = 200_000
	random := rand.New(rand.NewPCG(3, 4))
	single, double := mixing{rounds: 1, rows: 16}, mixing{rounds: 2, rows: 4}
	for _, errors := range [][lanes]int{{1}, {1, 1, 1, 1, 1, 1, 1, 1}, {1, 0, 0, 0, -1}} {
		for _, c := range []struct {
			mixing
			bad, most int
		}{{single, 2, 0}, {double, 2, 0}, {double, 3, 0}, {double, 4, 3}} {
			var r router
			r.reserve(c.mixing, c.bad)
			cancelled := 0
			for range trials {
				r.forget()
				var bins [16][lanes]int
				for range c.bad {
					for _, stop := range r.draw(random) {
						for lane, e := range errors {
							to, negated := stop.lane(lane)
							bins[stop.row][to] += e * (1 - 2*int(negated))
						}
					}
				}
				if bins == [16][lanes]int{} {
					cancelled++
				}
			}
			if cancelled > c.most {
				t.Errorf("%v: %d vectors of %v cancelled %d times, above %d", c.mixing, c.bad, errors, cancelled, c.most)
			}
		}
	}
}

func TestRoutesAreDistinctAndUseEveryRowAndTurnEvenly(t *testing.T) {
	m, random := mixing{rounds: 3, rows: 5}, rand.New(rand.NewPCG(5, 6))
	var r router
	r.reserve(m, 1000)
	counts, routes := map[stop]int{}, 0
	for range 5000 {
		var seen [][3]uint16
		for r.forget(); !r.exhausted(); routes++ {
			route := r.draw(random)
			rows := [3]uint16{route[0].row, route[1].row, route[2].row}
			if slices.Contains(seen, rows) {
				t.Fatalf("two routes have the rows %v", rows)
			}
			seen = append(seen, rows)
			for _, stop := range route {
				counts[stop]++
			}
		}
		if len(seen) != m.mostVectors() {
			t.Fatalf("drew %d routes, but the limit is %d", len(seen), m.mostVectors())
		}
	}
	want := routes / (m.rows * turns)
	for stop, n := range counts {
		if n < want*8/10 || n > want*12/10 || len(counts) != m.rounds*m.rows*turns {
			t.Errorf("%v, one of %d stops, came %d times, and not about %d", stop, len(counts), n, want)
		}
	}
}

func BenchmarkRandomSum(b *testing.B) {
	points, weights := randomPoints(1024), make([]Weight, Group)
	for _, n := range []int{4 << 10, 56 << 10, 888 << 10} {
		eachPath(func(path string) {
			s := seededSum()
			for _, m := range append(mixings[:], mixing{}) {
				b.Run(fmt.Sprintf("%s/%d/rounds=%d", path, n, m.rounds), func(b *testing.B) {
					for b.Loop() {
						s.begin(m, n)
						for i := 0; i < n; i += Group {
							s.Add(points[i%len(points):][:Group], weights)
						}
						s.Finish()
					}
					perItem(b, n, "ns/term")
				})
			}
		})
	}
}
