package batch

import (
	"math/bits"

	"meridian.example/cadastre/internal/batch/curve"
)

const (
	// A search overlooks a group's errors about once in 2^probeBits times at worst.
	// After maxSearches, whatever is left is checked one by one.
	probeBits   = 11
	maxSearches = 3

	// The rate of errors is at first taken to be the highest that is planned for.
	firstSpacing   = 333
	errorsPerGroup = 0.4
	largestGroup   = 4096
)

// locate returns the bad signatures that it finds among ids, already judged.
//
// It sums small groups, sized to hold less than one error each at the rate seen
// so far. A key's term is the dear part of a sum, so it takes the signatures in
// order of key: a key is then in few groups, and a busy key fills whole ones.
func (v *Verifier) locate(ids []int32) (found []int32) {
	rest := v.byKey(ids)
	seen, errors := float64(firstSpacing), 1.0
	for len(rest) > 0 {
		size := min(len(rest), largestGroup, max(fewest-1, int(errorsPerGroup*seen/errors)))
		s := search{v: v, ids: rest[:size], found: found}
		s.run()
		// Old groups fade, so that the size follows a bunch of errors in and out.
		seen, errors = 0.9*seen+float64(size), 0.9*errors+float64(len(s.found)-len(found))
		errors = max(errors, 0.5)
		rest, found = rest[size:], s.found
	}
	return found
}

// byKey returns ids with each key's signatures side by side.
func (v *Verifier) byKey(ids []int32) []int32 {
	next := make([]int32, len(v.keys)+1)
	for _, id := range ids {
		next[v.items[id].key+1]++
	}
	for k := range v.keys {
		next[k+1] += next[k]
	}
	sorted := make([]int32, len(ids))
	for _, id := range ids {
		place := &next[v.items[id].key]
		sorted[*place] = id
		*place++
	}
	return sorted
}

// A search finds the errors in one group. Besides the plain sum of errors it takes
// a ranked sum, in which position i counts i times as much. If there is only one
// error, the ranked sum is the plain sum times its position.
type search struct {
	v      *Verifier
	ids    []int32
	probes []uint64 // random, so that errors cannot be made to cancel
	found  []int32
}

func (s *search) run() {
	if len(s.ids) < fewest {
		s.checkEach(0, len(s.ids))
		return
	}
	s.probes = make([]uint64, len(s.ids))
	for i := range s.probes {
		s.probes[i] = 1 + s.v.random.Uint64()%(1<<probeBits-1)
	}
	if plain := s.plain(0, len(s.ids)); !plain.IsIdentity() {
		s.narrow(0, len(s.ids), plain, s.ranked(0, len(s.ids)))
	}
}

func (s *search) plain(from, to int) curve.Point {
	weigh := func(i int, _ int32) weight { return weight{low: s.probes[from+i]} }
	return s.v.sumErrors(s.ids[from:to], weigh, probeBits)
}

// ranked counts positions from from.
func (s *search) ranked(from, to int) curve.Point {
	weigh := func(i int, _ int32) weight { return weight{low: s.probes[from+i] * uint64(i)} }
	return s.v.sumErrors(s.ids[from:to], weigh, probeBits+bits.Len(uint(to-from-1)))
}

// narrow finds the errors at positions from to to, given both their sums.
func (s *search) narrow(from, to int, plain, ranked curve.Point) {
	if plain.IsIdentity() {
		return
	}
	if i, ok := quotient(ranked, plain, to-from); ok && s.checkEach(from+i, from+i+1) {
		return
	}
	if to-from < fewest {
		s.checkEach(from, to)
		return
	}
	// There are several. Sum the left half; the right half's sums follow from it.
	middle := (from + to) / 2
	leftPlain := s.plain(from, middle)
	rightPlain := plain
	rightPlain.Subtract(&leftPlain)
	leftRanked := ranked
	if leftPlain.IsIdentity() {
		leftRanked = curve.Identity()
	} else if !rightPlain.IsIdentity() {
		leftRanked = s.ranked(from, middle)
	}
	rightRanked, shift := ranked, rightPlain.Times(middle-from)
	rightRanked.Subtract(&leftRanked)
	rightRanked.Subtract(&shift)
	s.narrow(from, middle, leftPlain, leftRanked)
	s.narrow(middle, to, rightPlain, rightRanked)
}

// checkEach checks some positions one by one, and reports whether any is bad.
func (s *search) checkEach(from, to int) bool {
	before := len(s.found)
	for _, id := range s.ids[from:to] {
		if !s.v.checkAlone(id) {
			s.found = append(s.found, id)
		}
	}
	return len(s.found) > before
}

// quotient finds the i below limit for which product is i times p.
func quotient(product, p curve.Point, limit int) (i int, ok bool) {
	multiple := curve.Identity()
	for i := range limit {
		if multiple.Equal(&product) {
			return i, true
		}
		multiple.Add(&p)
	}
	return 0, false
}
