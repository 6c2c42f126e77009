package batch

import "meridian.example/cadastre/internal/batch/curve"

// Past any of these limits, deferred checks are made early. That bounds a Verifier's
// memory, however many batches it defers and whatever keys they hold.
const (
	mostKeys     = 1 << 17
	mostLines    = 1 << 18
	mostDeferred = 64
)

// Settle finishes the deferred checks. It returns the ids of the batches that hold
// more bad signatures than Defer found. Queue each of them again, and Verify it.
// A batch that is in hand is discarded.
func (v *Verifier) Settle() (failed []int) {
	v.Discard()
	v.checkDeferred()
	failed, v.failed = v.failed, nil
	if len(failed) > 0 {
		v.wary = max(v.wary, 1) // a sum of the first would only fail again
	}
	return failed
}

// makeRoom runs between batches.
func (v *Verifier) makeRoom() {
	v.dropUndeferredLines()
	tooManyKeys := len(v.keys.publics) > mostKeys
	if tooManyKeys || len(v.ledger.lines) > mostLines || len(v.deferred) >= mostDeferred {
		v.checkDeferred()
	}
	if tooManyKeys {
		v.keys.reset()
	}
}

func (v *Verifier) checkDeferred() {
	if len(v.deferred) > 0 {
		v.blame(v.deferred, v.errorOfAll(v.deferred))
	}
	v.deferred, v.ledger.lines = v.deferred[:0], v.ledger.lines[:0]
}

// blame notes which tallies fail, given the sum of all their errors. Their weights are
// independent and still secret, so the errors of some cannot cancel those of others.
func (v *Verifier) blame(tallies []tally, sum curve.Point) {
	if sum.IsIdentity() {
		return
	}
	if len(tallies) == 1 {
		v.failed = append(v.failed, tallies[0].id)
		return
	}
	half := len(tallies) / 2
	left := v.errorOfAll(tallies[:half])
	sum.Subtract(&left)
	v.blame(tallies[:half], left)
	v.blame(tallies[half:], sum)
}

// errorOfAll is the sum of errorOf over some tallies, with one term for each key.
func (v *Verifier) errorOfAll(tallies []tally) curve.Point {
	l := &v.ledger
	joined := tally{nonces: curve.Identity(), from: len(l.lines)}
	for _, t := range tallies {
		joined.nonces.Add(&t.nonces)
		for i := t.from; i < t.to; i++ {
			times := l.of(l.lines[i].key, joined.from)
			times.add(&l.lines[i].times)
		}
	}
	joined.to = len(l.lines)
	sum := v.errorOf(joined)
	l.lines = l.lines[:joined.from]
	return sum
}
