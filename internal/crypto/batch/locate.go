package batch

import (
	"slices"

	"meridian.example/cadastre/internal/crypto/batch/curve"
)

const (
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
	r.errors = max(0.5, 0.98*r.errors+float64(errors))
	r.seen = 0.98*r.seen + float64(seen)
}

// A search finds the errors among some signatures. It sums small groups, sized to hold
// less than one error each. A group's signatures get random signs, and the ranks from 1
// up in a random order, and each counts as many times as its rank. So errors that were
// made to cancel do so about once in four times the group's size. For a group that fails
// it also takes the plain sum. If there is only one error, the ranked sum is the plain sum
// times its rank.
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
	id, key  int32
	rank     int32
	negative bool
}

// A group is the suspects from position from up to to.
type group struct {
	from, to int
	// nonces is the points' part in the sums of errors, plain and ranked.
	nonces        curve.Ranked
	plain, ranked curve.Point
}

func (g *group) holds() bool { return g.ranked.IsIdentity() }

// locate judges the bad signatures that it finds among ids, and returns how many.
func (v *Verifier) locate(ids []int32) int {
	s := search{v: v, suspects: v.byKey(ids), rate: plannedRate}
	var failed []*group
	for next := 0; next < len(ids); {
		var groups []*group
		groups, next = s.nextWave(next)
		s.test(groups)
		for _, g := range groups {
			if g.holds() {
				s.rate.note(0, g.to-g.from)
			} else {
				s.rate.note(1, g.to-g.from)
				failed = append(failed, g)
			}
		}
	}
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
		sorted[next[key]] = suspect{id: id, key: key}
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

// test draws each group's ranks and signs, and finds its ranked sum of errors.
func (s *search) test(groups []*group) {
	v, total := s.v, 0
	for _, g := range groups {
		total += g.to - g.from
	}
	v.points = resize(v.points, total)
	lists := make([][]curve.Affine, len(groups))
	rest := v.points
	for n, g := range groups {
		lists[n], rest = rest[:g.to-g.from], rest[g.to-g.from:]
		s.draw(s.suspects[g.from:g.to])
		s.gather(lists[n], s.suspects[g.from:g.to])
	}
	for n, nonces := range v.curve.SumRanked(lists) {
		groups[n].nonces = nonces
	}
	s.finishSums(groups, true)
}

// draw gives each suspect a sign, and shuffles the ranks as it hands them out.
func (s *search) draw(suspects []suspect) {
	for n := range suspects {
		drawn := s.v.probes.Uint64()
		other := &suspects[n-int(drawn>>32*uint64(n+1)>>32)]
		suspects[n].rank, suspects[n].negative = other.rank, drawn&1 == 1
		other.rank = int32(n + 1)
	}
}

// gather lists the suspects' nonces in order of rank, with their signs.
func (s *search) gather(nonces []curve.Affine, suspects []suspect) {
	// The signatures are scattered. In a loop of their own, their cache misses overlap.
	for _, suspect := range suspects {
		p, i := s.v.at(int(suspect.id))
		nonces[suspect.rank-1] = p.kept.nonces[i]
	}
	for _, suspect := range suspects {
		if suspect.negative {
			nonces[suspect.rank-1].Negate()
		}
	}
}

// finishSums adds the keys' part to the nonces', for each group's ranked sum or its plain one.
func (s *search) finishSums(groups []*group, ranked bool) {
	keyTerms := make([][]curve.Term, len(groups))
	var lines []line
	for n, g := range groups {
		lines = s.appendLines(lines[:0], s.suspects[g.from:g.to], ranked)
		keyTerms[n] = s.v.appendKeyTerms(make([]curve.Term, 0, len(lines)), lines)
	}
	for n, keys := range s.v.curve.SumEach(keyTerms, scalarBits) {
		sum, nonces := &groups[n].plain, &groups[n].nonces.Plain
		if ranked {
			sum, nonces = &groups[n].ranked, &groups[n].nonces.Ranked
		}
		*sum = keys
		sum.Add(nonces)
		sum.Double(3)
	}
}

// appendLines appends how many times the suspects' keys and the base point count in a sum.
func (s *search) appendLines(lines []line, suspects []suspect, ranked bool) []line {
	var touched byte
	for _, suspect := range suspects { // as in gather
		p, i := s.v.at(int(suspect.id))
		touched += p.responses[i][0] + p.kept.challenges[i][0]
	}
	s.v.touched = touched
	var responses accumulator
	for n, suspect := range suspects {
		z := curve.Weight{Low: 1, Negative: suspect.negative}
		if ranked {
			z.Low = uint64(suspect.rank)
		}
		if n == 0 || suspect.key != suspects[n-1].key {
			lines = append(lines, line{key: suspect.key})
		}
		p, i := s.v.at(int(suspect.id))
		responses.addProduct(&z, p.responses[i][:])
		lines[len(lines)-1].times.addProduct(&z, p.kept.challenges[i][:])
	}
	responses.negate()
	return append(lines, line{times: responses, key: baseKey})
}

// resolve judges the lone errors, and returns the groups that hold several.
func (s *search) resolve(failed []*group) (several []*group) {
	s.finishSums(failed, false)
	for _, g := range failed {
		rank := quotient(g.ranked, g.plain, g.to-g.from)
		i := slices.IndexFunc(s.suspects[g.from:g.to], func(one suspect) bool { return int(one.rank) == rank })
		switch {
		case i >= 0 && s.checkEach(g.from+i, g.from+i+1) > 0:
		case g.to-g.from < fewest:
			s.checkEach(g.from, g.to)
		default:
			several = append(several, g)
		}
	}
	return several
}

// halve returns the halves that fail.
func (s *search) halve(groups []*group) (failed []*group) {
	var halves []*group
	for _, g := range groups {
		middle := (g.from + g.to) / 2
		halves = append(halves, &group{from: g.from, to: middle}, &group{from: middle, to: g.to})
	}
	s.test(halves)
	for pair := range slices.Chunk(halves, 2) {
		if pair[0].holds() && pair[1].holds() { // their errors cancelled
			s.checkEach(pair[0].from, pair[1].to)
		}
	}
	return slices.DeleteFunc(halves, (*group).holds)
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

// quotient finds the i from 1 to most for which product is i times p, or returns 0.
func quotient(product, p curve.Point, most int) int {
	multiple := p
	for i := 1; i <= most; i++ {
		if multiple.Equal(&product) {
			return i
		}
		multiple.Add(&p)
	}
	return 0
}
