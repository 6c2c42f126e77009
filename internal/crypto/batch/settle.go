package batch

import "meridian.example/cadastre/internal/crypto/batch/curve"

// Past any of these limits, deferred checks are made early. That bounds a Verifier's
// memory, however many batches it defers and whatever keys they hold.
const (
	mostKeys     = 1 << 17
	mostLines    = 1 << 18
	mostDeferred = 16
)

// Settle finishes the deferred checks. It returns the ids of the batches that hold
// more bad signatures than Defer found. Queue each of them again, and Verify it.
// A batch that is in hand is discarded.
func (v *Verifier) Settle() (failed []int) {
	v.Discard()
	v.checkDeferred(false)
	failed, v.failed = v.failed, nil
	v.wary = max(v.wary, len(failed)) // their sums would only fail again
	return failed
}

// makeRoom runs between batches.
func (v *Verifier) makeRoom() {
	tooManyKeys := len(v.keys.publics) > mostKeys
	lines := 0
	for i := range v.deferred {
		lines += len(v.deferred[i].lines)
	}
	if tooManyKeys || lines > mostLines || len(v.deferred) >= mostDeferred {
		v.checkDeferred(false)
	}
	if tooManyKeys {
		v.keys.reset()
	}
}

// checkDeferred ends the running sum, and notes for Settle which of its batches fail.
// If the last of them is still in hand, it reports instead whether that one holds.
func (v *Verifier) checkDeferred(lastInHand bool) (holds bool) {
	n := len(v.deferred)
	holds = true
	for _, i := range v.blame(nil, 0, n, curve.Identity(), v.errorOfFirst(n)) {
		if lastInHand && i == n-1 {
			holds = false
		} else {
			v.failed = append(v.failed, v.deferred[i].id)
		}
	}
	v.deferred = v.deferred[:0]
	v.limitSpareLines()
	return holds
}

// limitSpareLines drops old tallies' lines past the limit. Otherwise a log could make each
// tally in turn as large as all may be together.
func (v *Verifier) limitSpareLines() {
	spare := v.deferred[:cap(v.deferred)]
	kept := 0
	for i := range spare {
		kept += cap(spare[i].lines)
		if kept > 2*mostLines {
			spare[i].lines = nil
		}
	}
}

// blame appends which of the tallies from to to fail, given the sums of all errors
// before each of those two. The weights are still secret, so every range that it
// tries is as sure a check as the whole.
func (v *Verifier) blame(failing []int, from, to int, before, after curve.Point) []int {
	if before.Equal(&after) {
		return failing
	}
	if to-from == 1 {
		return append(failing, from)
	}
	half := (from + to) / 2
	between := v.errorOfFirst(half)
	return v.blame(v.blame(failing, from, half, before, between), half, to, between, after)
}

// errorOfFirst returns the weighted sum of the errors in the first n tallies.
func (v *Verifier) errorOfFirst(n int) curve.Point {
	if n == 0 {
		return curve.Identity()
	}
	work := v.group.borrowSum()
	defer v.group.giveBack(work)
	last := &v.deferred[n-1]
	lines := last.lines
	if n > 1 {
		v.ledger.beginRun(work.joined, 3*len(lines))
		for i := range n {
			v.ledger.add(v.deferred[i].lines)
		}
		work.joined, lines, v.ledger.lines = v.ledger.lines, v.ledger.lines, nil
	}
	work.terms = v.appendKeyTerms(work.terms[:0], lines)
	sum := work.curve.Sum(work.terms, scalarBits)
	nonces := v.nonces.SumAt(&last.nonces)
	sum.Add(&nonces)
	sum.Double(3)
	return sum
}
