package batch

import "meridian.example/cadastre/internal/crypto/batch/curve"

const scalarBits = 253 // the length of a reduced scalar

// A tally is the running sum at the end of a batch, with its keys' terms not yet multiplied.
type tally struct {
	id     int
	nonces curve.Mark // Σ zR
	lines  []line     // of this batch alone
}

// sumUpTo adds the batch, up to position end, to the running sum, which is expected to
// reach so many signatures. If kept is set, the pages are already decoded.
func (v *Verifier) sumUpTo(end, expected int, kept bool) {
	v.prepare()
	if v.summed == 0 {
		v.ledger.beginRun(v.nextTally().lines, v.lastLines)
		if len(v.deferred) == 0 {
			v.nonces.Begin(expected)
		}
	}
	var responses accumulator
	for ; v.summed < end; v.summed = min(end, v.summed+pageSize) {
		p, _ := v.at(v.summed)
		d, n := p.kept, min(pageSize, end-v.summed)
		if !kept {
			d = &v.scratch.decoded
			v.decode(d, v.summed, n)
		}
		weights, lines := v.scratch.weights[:n], v.scratch.lines[:n]
		v.nonces.Add(d.nonces[:n], weights)
		v.ledger.findAll(lines, p.keys[:n], len(v.keys.publics))
		for i := range n {
			if d.nonces[i].Valid() {
				responses.addProduct(&weights[i], p.responses[i][:])
				v.ledger.lines[lines[i]].times.addProduct(&weights[i], d.challenges[i][:])
			}
		}
	}
	responses.negate()
	base := v.ledger.find(baseKey)
	v.ledger.lines[base].times.add(&responses)
}

// expected guesses how many signatures a sum will have, if its first batch has n.
func (v *Verifier) expected(n int, mayDefer bool) int {
	if mayDefer {
		return mostDeferred * max(n, v.lastSize)
	}
	return n
}

// nextTally is the place after the deferred ones. It may have the memory of an old one.
func (v *Verifier) nextTally() *tally {
	n := len(v.deferred)
	v.deferred = room(v.deferred, 1)
	return &v.deferred[:n+1][n]
}

func (v *Verifier) endTally(id int) {
	t := v.nextTally()
	v.deferred = v.deferred[:len(v.deferred)+1]
	t.id, t.lines, v.lastLines = id, v.ledger.lines, len(v.ledger.lines)
	v.nonces.Mark(&t.nonces)
	v.summed = 0
}

func (v *Verifier) appendKeyTerms(terms []curve.Term, lines []line) []curve.Term {
	first := len(terms)
	terms = room(terms, len(lines))
	// In a loop of their own, the points' cache misses overlap.
	for i := range lines {
		terms = append(terms, curve.Term{Point: v.keys.points[lines[i].key]})
	}
	for i := range lines {
		terms[first+i].Scalar = lines[i].times.reduce()
	}
	return terms
}
