package archive

import (
	"context"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/store/archive/erasure"
	"meridian.example/cadastre/verdict"
)

const (
	// eraseEvery is the pause between looks at the newly saved entries. It doubles
	// after each failure, up to longestErasePause.
	eraseEvery        = 250 * time.Millisecond
	longestErasePause = 16 * time.Second
)

func (a *Archive) newReconciler() *erasure.Reconciler {
	if a.opts.Saved == nil {
		return nil
	}
	return erasure.New(erasure.Config{
		Log: a.Log.Local(), Documents: a.Documents, Saved: a.opts.Saved, Verdicts: VerdictsIn(a.Dir, a.Dir), Recheck: a.progress.recheckSegment,
	})
}

// VerdictsIn looks for verdicts in the archive in dir. A long list overflows into the directory scratch.
func VerdictsIn(dir, scratch string) erasure.Verdicts {
	return func(root entry.Hash) *verdict.Store {
		list, _ := FindQuarantine(context.Background(), []string{dir}, root, 0, scratch)
		return list
	}
}

// SettleErasures acts on the entries that were saved since it last ran. Maintain calls it often.
func (a *Archive) SettleErasures() error {
	if a.erasures == nil {
		return nil
	}
	return a.erasures.Settle()
}

// Erasures returns what carries out the archive's erasures, or nil if Options.Saved was not set.
func (a *Archive) Erasures() *erasure.Reconciler { return a.erasures }

// NoteSaved has Maintain look at newly saved entries at once. A node with no state
// needs that, since it serves an erased document until then. It does not wait.
func (a *Archive) NoteSaved() {
	select {
	case a.moreSaved <- struct{}{}:
	default:
	}
}

// keepErasing settles erasures until ctx ends, and once more then, so that a
// node which is stopped leaves no erased document in its directory.
func (a *Archive) keepErasing(ctx context.Context) {
	afterFailure := retry.Doubling(2*eraseEvery, longestErasePause)
	for pause, last := eraseEvery, false; !last; {
		wake := a.moreSaved
		if pause > eraseEvery {
			wake = nil // or a failure would repeat with every round
		}
		select {
		case <-ctx.Done():
			last = true
		case <-wake:
		case <-time.After(pause):
		}
		if err := a.SettleErasures(); err != nil {
			a.opts.Logger.Warn("erasing documents failed, and will be retried", "dir", a.Dir, "error", err)
			pause = afterFailure.Next()
		} else {
			pause = eraseEvery
			afterFailure.Reset()
		}
		a.reviewProgress()
	}
}
