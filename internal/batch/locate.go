package batch

import (
	"math/bits"

	"meridian.example/cadastre/internal/batch/curve"
)

const (
	// A search overlooks a group's errors about once in 2^probeBits times at worst.
	probeBits = 7

	errorsPerGroup = 0.4
	largestGroup   = 8192
	// A group that fails is summed again, and each key in it is dear. So a group also
	// ends once its keys and its signatures, multiplied, expect this many errors.
	keyErrorsPerGroup = 2.0
	// Groups are summed in waves, between which their size follows the rate of errors.
	wave = 32
)

// An errorRate is how many errors were lately found among how many signatures.
type errorRate struct{ errors, seen float64 }

// plannedRate is the first guess: the highest rate that is planned for, 0.3%.
var plannedRate = errorRate{errors: 1, seen: 333}

// note lets old groups fade, so that the size follows a bunch of errors in and out.
func (r *errorRate) note(errors, seen int) {
	r.errors, r.seen = max(0.5, 0.98*r.errors+float64(errors)), 0.98*r.seen+float64(seen)
}

// A search finds the errors among some signatures. It sums small groups, sized to
// hold less than one error each. For a group that fails it also takes a ranked sum, in
// which position i counts i times as much. If there is only one error, the ranked sum
// is the plain sum times its position.
//
// A key's term is the dear part of a sum, so the signatures are in order of key: a key
// is then in few groups, and a busy key fills whole ones.
type search struct {
	v        *Verifier
	suspects []suspect
	found    int
	rate     errorRate
}

type suspect struct {
	id, key int32
	probe   uint32 // a random weight, so that errors cannot be made to cancel
}

// A group is the suspects from position from up to to.
type group struct {
	from, to      int
	plain, ranked curve.Point
}

// locate judges the bad signatures that it finds among ids, and returns how many.
func (v *Verifier) locate(ids []int32) int {
	s := search{v: v, suspects: v.byKey(ids), rate: plannedRate}
	var failed []*group
	for next := 0; next < len(ids); {
		var groups []*group
		groups, next = s.nextWave(next)
		s.sum(groups, false)
		for _, g := range groups {
			if g.plain.IsIdentity() {
				s.rate.note(0, g.to-g.from)
			} else {
				s.rate.note(1, g.to-g.from)
				failed = append(failed, g)
			}
		}
	}
	s.sum(failed, true)
	for len(failed) > 0 {
		failed = s.halve(s.resolve(failed))
	}
	return s.found
}

// byKey lists ids with each key's signatures side by side.
func (v *Verifier) byKey(ids []int32) []suspect {
	next := make([]int32, len(v.keys.publics)+1)
	for _, id := range ids {
		p, i := v.at(int(id))
		next[p.keys[i]+1]++
	}
	for k := range v.keys.publics {
		next[k+1] += next[k]
	}
	sorted := make([]suspect, len(ids))
	for _, id := range ids {
		p, i := v.at(int(id))
		key := p.keys[i]
		sorted[next[key]] = suspect{id, key, 1 + uint32(v.probes.Uint64()%(1<<probeBits-1))}
		next[key]++
	}
	return sorted
}

// nextWave cuts groups from position from on, and returns where they end. It judges
// at once those that are too small to sum.
func (s *search) nextWave(from int) (groups []*group, end int) {
	for limit := min(len(s.suspects), from+largestGroup); len(groups) < wave && from < limit; {
		spacing := s.rate.seen / s.rate.errors
		size := min(len(s.suspects)-from, largestGroup, max(fewest-1, int(errorsPerGroup*spacing)))
		if size < fewest {
			s.rate.note(s.checkEach(from, from+size), size)
			from += size
			continue
		}
		n, keys := 1, 1
		for ; n < size && (n < fewest || float64(n*keys) < keyErrorsPerGroup*spacing); n++ {
			if s.suspects[from+n].key != s.suspects[from+n-1].key {
				keys++
			}
		}
		groups = append(groups, &group{from: from, to: from + n})
		from += n
	}
	return groups, from
}

// sum finds each group's plain sum of errors, or its ranked sum.
func (s *search) sum(groups []*group, ranked bool) {
	v := s.v
	sums, keyTerms := make([]curve.Point, len(groups)), make([][]curve.Term, len(groups))
	var lines []line
	for n, g := range groups {
		sums[n], lines = s.sumNonces(s.suspects[g.from:g.to], ranked, lines[:0])
		keyTerms[n] = v.appendKeyTerms(make([]curve.Term, 0, len(lines)), lines)
	}
	for n, sum := range v.curve.SumEach(keyTerms, scalarBits) {
		sum.Add(&sums[n])
		sum.Double(3)
		if ranked {
			groups[n].ranked = sum
		} else {
			groups[n].plain = sum
		}
	}
}

// sumNonces returns the weighted sum of the suspects' nonces, and appends to lines
// what their keys and the base point add to that.
func (s *search) sumNonces(suspects []suspect, ranked bool, lines []line) (curve.Point, []line) {
	v, weightBits := s.v, probeBits
	if ranked {
		weightBits += bits.Len(uint(len(suspects) - 1))
	}
	// The signatures are scattered. In a loop of their own, their cache misses overlap.
	v.terms = resize(v.terms, len(suspects))
	for n, suspect := range suspects {
		p, i := v.at(int(suspect.id))
		v.terms[n].Point = p.kept.nonces[i]
		v.terms[n].Scalar[0] = p.responses[i][0] ^ p.kept.challenges[i][0]
	}
	var responses accumulator
	for n, suspect := range suspects {
		z := curve.Weight{Low: uint64(suspect.probe)}
		if ranked {
			z.Low *= uint64(n)
		}
		if n == 0 || suspect.key != suspects[n-1].key {
			lines = append(lines, line{key: suspect.key})
		}
		p, i := v.at(int(suspect.id))
		v.terms[n] = z.Term(v.terms[n].Point)
		responses.addProduct(&z, p.responses[i][:])
		lines[len(lines)-1].times.addProduct(&z, p.kept.challenges[i][:])
	}
	responses.negate()
	return v.curve.Sum(v.terms, weightBits), append(lines, line{times: responses, key: baseKey})
}

// resolve judges the lone errors, and returns the groups that hold several.
func (s *search) resolve(failed []*group) (several []*group) {
	for _, g := range failed {
		i, ok := quotient(g.ranked, g.plain, g.to-g.from)
		switch {
		case ok && s.checkEach(g.from+i, g.from+i+1) > 0:
		case g.to-g.from < fewest:
			s.checkEach(g.from, g.to)
		default:
			several = append(several, g)
		}
	}
	return several
}

// halve returns the halves that fail. It sums only the left ones, as the right ones'
// sums follow from those.
func (s *search) halve(groups []*group) (failed []*group) {
	lefts := make([]*group, len(groups))
	for n, g := range groups {
		lefts[n] = &group{from: g.from, to: (g.from + g.to) / 2, ranked: curve.Identity()}
	}
	s.sum(lefts, false)
	var unranked []*group
	for n, left := range lefts {
		if left.plain.Equal(&groups[n].plain) {
			left.ranked = groups[n].ranked
		} else if !left.plain.IsIdentity() {
			unranked = append(unranked, left)
		}
	}
	s.sum(unranked, true)
	for n, left := range lefts {
		right := groups[n]
		right.from = left.to
		right.plain.Subtract(&left.plain)
		shift := right.plain.Times(left.to - left.from)
		right.ranked.Subtract(&left.ranked)
		right.ranked.Subtract(&shift)
		for _, half := range [...]*group{left, right} {
			if !half.plain.IsIdentity() {
				failed = append(failed, half)
			}
		}
	}
	return failed
}

// checkEach judges some positions one by one, and returns how many are bad.
func (s *search) checkEach(from, to int) (bad int) {
	for _, suspect := range s.suspects[from:to] {
		// A good one stays in the sums, where it adds nothing. A bad one ends the
		// search of its group, so no later sum of this search reads its nonce.
		if !s.v.checkAlone(int(suspect.id)) {
			p, i := s.v.at(int(suspect.id))
			p.kept.nonces[i] = curve.Affine{}
			bad++
		}
	}
	s.found += bad
	return bad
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
