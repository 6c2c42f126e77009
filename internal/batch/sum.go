package batch

import "meridian.example/cadastre/internal/batch/curve"

const scalarBits = 253 // the length of a reduced scalar

// A ledger holds how many times each key counts in sums of errors. Each sum has its
// own run of lines, one for each key in it.
type ledger struct {
	lines []line
	last  []int32 // for each key, a guess at its latest line
}

type line struct {
	times accumulator
	key   int32
}

// of returns the accumulator of a key in the last run, which starts at line from.
func (l *ledger) of(key int32, from int) *accumulator {
	if i := int(l.last[key]); i < from || i >= len(l.lines) || l.lines[i].key != key {
		l.last[key] = int32(len(l.lines))
		l.lines = append(l.lines, line{key: key})
	}
	return &l.lines[l.last[key]].times
}

// A tally is a batch's sum of errors, with its keys' terms not yet multiplied.
type tally struct {
	id       int
	nonces   curve.Point // Σ zR
	from, to int         // its run in the ledger
}

// sumUpTo brings v.current, and the sum of nonces, up to signature end of a batch of
// about the expected size. If kept is set, the pages are already decoded.
func (v *Verifier) sumUpTo(end, expected int, kept bool) {
	v.prepare()
	v.ledger.last = resize(v.ledger.last, len(v.keys.publics))
	if v.summed == 0 {
		v.dropUndeferredLines()
		v.current = tally{from: len(v.ledger.lines)}
		v.nonces.Begin(expected)
	}
	var responses accumulator
	for ; v.summed < end; v.summed = min(end, v.summed+pageSize) {
		p, _ := v.at(v.summed)
		d, n := p.kept, min(pageSize, end-v.summed)
		if !kept {
			d = &v.scratch.decoded
			v.decode(d, v.summed, n)
		}
		v.nonces.Add(d.nonces[:n], v.scratch.weights[:n])
		for i := range n {
			if z := &v.scratch.weights[i]; d.nonces[i].Valid() {
				responses.addProduct(z, p.responses[i][:])
				v.ledger.of(p.keys[i], v.current.from).addProduct(z, d.challenges[i][:])
			}
		}
	}
	responses.negate()
	v.ledger.of(baseKey, v.current.from).add(&responses)
	v.current.to = len(v.ledger.lines)
}

func (v *Verifier) dropUndeferredLines() {
	end := 0
	if n := len(v.deferred); n > 0 {
		end = v.deferred[n-1].to
	}
	v.ledger.lines = v.ledger.lines[:end]
}

// holds reports whether the errors in a tally sum to nothing.
func (v *Verifier) holds(t tally) bool {
	sum := v.errorOf(t)
	return sum.IsIdentity()
}

// errorOf returns the sum of the errors in a tally.
func (v *Verifier) errorOf(t tally) curve.Point {
	v.terms = v.appendKeyTerms(v.terms[:0], v.ledger.lines[t.from:t.to])
	sum := v.curve.Sum(v.terms, scalarBits)
	sum.Add(&t.nonces)
	sum.Double(3)
	return sum
}

func (v *Verifier) appendKeyTerms(terms []curve.Term, lines []line) []curve.Term {
	first := len(terms)
	// In a loop of their own, the points' cache misses overlap.
	for i := range lines {
		terms = append(terms, curve.Term{Point: v.keys.points[lines[i].key]})
	}
	for i := range lines {
		terms[first+i].Scalar = lines[i].times.reduce()
	}
	return terms
}
