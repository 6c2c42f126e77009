package replay

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
)

// A saved result may be built on only if nothing has changed that shaped it. A later
// ruling that reaches back into its entries would have given other verdicts.

// ErrFilled is the error of a replay that meets an entry which its Prior.From went without.
var ErrFilled = errors.New("a source has entries that it lacked when the log was read before")

// refuseFilled stops a chunk with entries that the scan took as checked, and that no replay has seen.
func (r *run) refuseFilled(c *stage.Chunk) error {
	for _, gap := range r.signed().Gaps.Within(c.First, c.End) {
		if !c.Gaps.Cover(gap) {
			return fmt.Errorf("%w: some from %d to %d", ErrFilled, gap.First, gap.End-1)
		}
	}
	return nil
}

// Fits reports whether a replay of log under a draft ruling would go on from r, given it as Prior.From.
func (r *Result) Fits(log Log, pending rules.Ruling) bool {
	ruled, err := newRun(job{Log: log, Options: Options{Pending: pending, Prior: Prior{From: r}}})
	return err == nil && ruled.fits(r)
}

// fits reports whether the run can go on from an earlier result.
func (r *run) fits(from *Result) bool {
	if from.State == nil || from.outdated || from.isPaused() || from.Opened > len(r.Epochs) || !r.shapedLike(from) {
		return false
	}
	// The new entries may need to know what an overruled recovery quarantined.
	i := r.overruled()
	return i < 0 || r.earlier != nil || r.Size == from.Size || r.rebuilt(from.Size) > i
}

// shapedLike reports whether from was replayed as this run would replay it.
func (r *run) shapedLike(from *Result) bool {
	if r.digest(from.Opened, from.Size, r.given) == from.digest {
		return true
	}
	// A result from before the recovery names no quarantine. It will do if it
	// came to the very same verdicts by itself.
	if r.earlier == nil || r.digest(from.Opened, from.Size, entry.Hash{}) != from.digest {
		return false
	}
	var judged uint64
	for _, e := range r.Epochs {
		if e.IsRecovery() {
			judged = min(e.Index, from.Size)
		}
	}
	return from.Ledger.RootBefore(judged) == r.earlier.RootBefore(judged)
}

// digest identifies all that shapes a replay of size entries which opened so
// many epochs: those epochs, the root of the earlier quarantine that it kept, and
// whatever else reaches into it.
func (r *run) digest(opened int, size uint64, quarantine entry.Hash) entry.Hash {
	shape := []any{r.ruled[:opened]}
	if !quarantine.IsZero() {
		shape = append(shape, quarantine)
	}
	for _, e := range r.ruled[opened:] {
		if min(e.Index, e.Ruling.Reach()) < size {
			shape = append(shape, e.Ruling)
		}
	}
	if first, last := r.version(r.ruled[max(opened, 1)-1].Index), r.version(max(size, 1)-1); first+last > 2 {
		shape = append(shape, first, last) // results of version 1 were saved without
	}
	b, _ := json.Marshal(shape) // plain data, which cannot fail
	return sha256.Sum256(b)
}

// Shape identifies all that shaped r, but for its entries and gaps.
func (r *Result) Shape() entry.Hash { return r.digest }
