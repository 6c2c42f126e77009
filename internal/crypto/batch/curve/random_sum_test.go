package curve

import (
	"fmt"
	"math/rand/v2"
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
		for _, m := range append(mixings[:], mixing{}, mixing{rounds: 4, side: 5}) { // the last fills up
			s.begin(m)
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

func TestMultipliersUseAllTheirBits(t *testing.T) {
	const rows = 500
	random := rand.New(rand.NewPCG(7, 8))
	var set [256]int
	for range rows {
		var row multiplierRow
		row.draw(random)
		for lane := range lanes {
			// They lie around zero, so this adds 2^127.
			weight := weightOf(row[0][lane], row[1][lane], row[2][lane]+1<<(127-2*partBits))
			if weight.Negative {
				t.Fatalf("a multiplier is below -2^127: %v", row)
			}
			scalar := weight.Term(Base).Scalar
			for bit := range set {
				set[bit] += int(scalar[bit/8] >> (bit % 8) & 1)
			}
		}
	}
	for bit, n := range set {
		if half := n > rows*lanes*45/100 && n < rows*lanes*55/100; bit < 128 && !half || bit >= 128 && n > 0 {
			t.Errorf("bit %d is set in %d of %d multipliers", bit, n, rows*lanes)
		}
	}
}

func TestAMarkKeepsTheSumOfItsMoment(t *testing.T) {
	const piece = 72
	var marks [5]Mark
	points := randomPoints(piece * len(marks))
	eachPath(func(path string) {
		s := seededSum()
		for _, m := range []mixing{{rounds: 4, side: 5}, {}, mixings[2]} { // the first fills up
			s.begin(m)
			weights := make([]Weight, len(points))
			for i := range marks {
				s.Add(points[piece*i:][:piece], weights[piece*i:])
				s.Mark(&marks[i])
			}
			for _, i := range []int{3, 0, 4, 1, 2} {
				var terms []Term
				for k, p := range points[:piece*(i+1)] {
					terms = append(terms, weights[k].Term(p))
				}
				if got, want := s.SumAt(&marks[i]), workspace.Sum(terms, WeightBits); !got.Equal(&want) {
					t.Errorf("%s, %v: wrong sum at mark %d", path, m, i)
				}
			}
		}
	})
}

func BenchmarkRandomSum(b *testing.B) {
	points, weights := randomPoints(1024), make([]Weight, Group)
	for _, n := range []int{4 << 10, 56 << 10, 888 << 10} {
		eachPath(func(path string) {
			s := seededSum()
			for _, m := range append(mixings[:], mixing{}) {
				b.Run(fmt.Sprintf("%s/%d/rounds=%d", path, n, m.rounds), func(b *testing.B) {
					for b.Loop() {
						s.begin(m)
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
