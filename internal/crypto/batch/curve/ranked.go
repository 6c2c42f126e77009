package curve

import (
	"cmp"
	"slices"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// Ranked is two sums of a list of points. In Ranked, the point at position i counts i+1 times.
type Ranked struct{ Plain, Ranked Point }

// A rankedSummer takes eight short lists at once, one in each lane.
type rankedSummer interface {
	sumRanked(lists *[lanes][]Affine) [lanes]Ranked
}

// Lists are cut into pieces of up to 2^pieceBits points, so that even one fills the lanes.
const pieceBits = 6

// SumRanked sums each list of valid points, in two additions a point: going backwards,
// the ranked sum is the sum of the plain sums so far. Like SumEach it does not check its
// results, so use it to search and not to accept.
func (w *Workspace) SumRanked(lists [][]Affine) []Ranked {
	sums := make([]Ranked, len(lists))
	engine, abreast := w.prepared().(rankedSummer)
	if !abreast {
		for i, list := range lists {
			sums[i] = sumRankedAlone(list)
		}
		return sums
	}
	var pieces [][]Affine
	for _, list := range lists {
		pieces = slices.AppendSeq(pieces, slices.Chunk(list, 1<<pieceBits))
	}
	parts := make([]Ranked, len(pieces))
	for order := range slices.Chunk(longestFirst(pieces), lanes) {
		var some [lanes][]Affine
		for lane, i := range order {
			some[lane] = pieces[i]
		}
		found := engine.sumRanked(&some)
		for lane, i := range order {
			parts[i] = found[lane]
		}
	}
	for i, list := range lists {
		n := divideUp(len(list), 1<<pieceBits)
		sums[i] = joinPieces(parts[:n])
		parts = parts[n:]
	}
	return sums
}

// longestFirst orders lists for the lanes, where all take as long as the longest.
func longestFirst[T any](lists [][]T) []int {
	order := make([]int, len(lists))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(len(lists[b]), len(lists[a])) })
	return order
}

func sumRankedAlone(list []Affine) Ranked {
	sum := Ranked{Identity(), Identity()}
	for i := len(list) - 1; i >= 0; i-- {
		a := list[i].addend()
		sum.Plain.finishAdding(&a, false)
		sum.Ranked.Add(&sum.Plain)
	}
	return sum
}

// joinPieces gives the sums of a whole list. Each point ranks higher there by the pieces before its own.
func joinPieces(pieces []Ranked) Ranked {
	if len(pieces) == 0 {
		return Ranked{Identity(), Identity()}
	}
	sum := pieces[len(pieces)-1]
	owed := Identity()
	for i := len(pieces) - 2; i >= 0; i-- {
		owed.Add(&sum.Plain)
		sum.Plain.Add(&pieces[i].Plain)
		sum.Ranked.Add(&pieces[i].Ranked)
	}
	if len(pieces) > 1 {
		owed.Double(pieceBits)
		sum.Ranked.Add(&owed)
	}
	return sum
}

// Negate replaces p by its negative.
func (p *Affine) Negate() { fp.Neg(&p.x, &p.x) }
