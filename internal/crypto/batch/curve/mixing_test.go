package curve

import (
	"math"
	"math/rand/v2"
	"testing"

	"meridian.example/cadastre/internal/testenv"
)

const fewestBad = 10 // vectors whose errors could cancel in every bin

// This follows steps 3 and 4 of the proof in mixing.go, with chances as logarithms.
func TestNoMixingIsWeakerThanItsProofNeeds(t *testing.T) {
	for _, m := range mixings {
		distinct := 0.0
		for n := 1; n <= m.cells(); n++ {
			distinct += math.Log2(1 - float64(n-1)/float64(m.cells()))
			if n < fewestBad {
				continue
			}
			linesInTwoRounds := math.Ceil(2 * math.Sqrt(float64(n)))
			byTurns := func(rounds int) float64 {
				return -math.Log2(turns) * math.Ceil(linesInTwoRounds*float64(rounds)/2)
			}
			byCells := 2*math.Log2(945/math.Pow(float64(turns*m.side), 5)) - distinct
			if chance := min(byTurns(m.rounds), byCells+byTurns(m.rounds-2)); chance > -128 {
				t.Errorf("%v: %d bad vectors may cancel with a chance of 2^%.1f", m, n, chance)
			}
		}
	}
}

func TestFewerThanTenCellsLeaveOneAlone(t *testing.T) {
	testenv.Slow(t)
	for _, m := range mixings {
		// More rounds only give more lines to be alone on.
		s := cellSearch{side: int32(m.side), slopes: []int32{0, 1, 2, 3}, most: fewestBad - 1}
		if m.rounds < len(s.slopes) || s.run() {
			t.Errorf("%v: some %d cells or fewer share all their lines", m, s.most)
		}
	}
}

// A hexagon has its corners in pairs in three directions, and a regular octagon in four.
func TestTheSearchOfCellsFindsKnownArrangements(t *testing.T) {
	// The slopes 0, 2, 3 and 6 have the cross-ratio of an octagon's directions.
	for cells, slopes := range map[int][]int32{4: {0, 1}, 6: {0, 1, 2}, 8: {0, 2, 3, 6}} {
		enough, tooFew := cellSearch{257, slopes, cells}, cellSearch{257, slopes, cells - 1}
		if !enough.run() || tooFew.run() {
			t.Errorf("with the slopes %v, the fewest cells should be %d", slopes, cells)
		}
	}
}

// A cellSearch looks for distinct cells of which none is alone on a line. It leaves
// their coordinates unknown, and finds a partner for one cell and line at a time. Each
// partner is a linear equation, which eliminates one unknown.
type cellSearch struct {
	side   int32
	slopes []int32
	most   int
}

// A linear has a coefficient for each unknown.
type linear [2 * fewestBad]int32

// An arrangement gives the line of each cell, for each slope.
type arrangement struct {
	cells int
	lines [fewestBad][4]linear
}

func (s cellSearch) run() bool { return s.completes(s.withNewCell(arrangement{})) }

func (s cellSearch) completes(a arrangement) bool {
	for i := range a.cells {
		for j := range i {
			if a.lines[i] == a.lines[j] {
				return false // the equations make two cells one
			}
		}
	}
	i, slope, found := s.firstAlone(&a)
	if !found {
		return true
	}
	for j := range a.cells {
		if j != i && s.completes(s.joined(a, i, j, slope)) {
			return true
		}
	}
	return a.cells < s.most && s.completes(s.joined(s.withNewCell(a), i, a.cells, slope))
}

func (s cellSearch) firstAlone(a *arrangement) (cell, slope int, found bool) {
	for i := range a.cells {
		for slope := range s.slopes {
			alone := true
			for j := range a.cells {
				alone = alone && (j == i || a.lines[i][slope] != a.lines[j][slope])
			}
			if alone {
				return i, slope, true
			}
		}
	}
	return 0, 0, false
}

func (s cellSearch) withNewCell(a arrangement) arrangement {
	for k, slope := range s.slopes {
		line := &a.lines[a.cells][k]
		line[2*a.cells], line[2*a.cells+1] = 1, slope
	}
	a.cells++
	return a
}

// joined puts cells i and j on one line.
func (s cellSearch) joined(a arrangement, i, j, slope int) arrangement {
	var zero linear // what the equation makes zero
	pivot := 0
	for k := range zero {
		zero[k] = (a.lines[i][slope][k] - a.lines[j][slope][k] + s.side) % s.side
		if zero[k] != 0 {
			pivot = k
		}
	}
	minusInverse := int32(1)
	for (minusInverse*zero[pivot]+1)%s.side != 0 {
		minusInverse++
	}
	for cell := range a.cells {
		for k := range s.slopes {
			line := &a.lines[cell][k]
			if times := line[pivot] * minusInverse % s.side; times != 0 {
				for unknown := range pivot + 1 {
					line[unknown] = (line[unknown] + times*zero[unknown]) % s.side
				}
			}
		}
	}
	return a
}

func TestAGridGivesEachCellOnceWithTheLinesThatTheProofAssumes(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, m := range mixings {
		var g grid
		seen := map[[2]int]bool{}
		for g.reset(m, random); !g.full(); {
			route := g.draw(random)
			x := int(route[0].row)
			y := (int(route[1].row) - x) % m.side
			for round, stop := range route {
				if want := round*m.side + (x+round*y)%m.side; int(stop.row) != want || seen[[2]int{x, y}] {
					t.Fatalf("%v: cell (%d, %d) is repeated, or has the wrong route %v", m, x, y, route)
				}
			}
			seen[[2]int{x, y}] = true
		}
		if len(seen) != m.cells() {
			t.Errorf("%v: gave %d cells", m, len(seen))
		}
	}
}

func TestCellsAndTurnsAreUniformAndIndependent(t *testing.T) {
	const each = 400
	m, random := mixing{rounds: 2, side: 2}, rand.New(rand.NewPCG(5, 6))
	kinds := m.cells() * turns * turns
	counts := make([]map[[2]stop]int, m.cells()) // by place in the order of drawing
	for i := range counts {
		counts[i] = map[[2]stop]int{}
	}
	var g grid
	for range each * kinds {
		g.reset(m, random)
		for _, count := range counts {
			count[[2]stop(g.draw(random))]++
		}
	}
	for i, count := range counts {
		for route, n := range count {
			if n < each*3/4 || n > each*5/4 || len(count) != kinds {
				t.Fatalf("draw %d was %v, one of %d routes, %d times, and not about %d", i, route, len(count), n, each)
			}
		}
	}
}
