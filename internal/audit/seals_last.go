package audit

import (
	"math"

	"meridian.example/cadastre/entry"
)

// checkLastSeal compares the head's last seal with the state that honest replicas would have
// had. They had every entry, and knew of no draft ruling. Call it after recallSeals.
func (a *Auditor) checkLastSeal(r *Result) {
	f := r.Findings
	// What a drafted record gives up is not among the holes, but the replay went without it too.
	lacksEntries := len(r.Holes) > 0 || firstNewGap(r.Replay.Gaps, f.Lost) != math.MaxUint64
	// An epoch that has yet to log anything has sealed nothing.
	if f.WrongSeal || lacksEntries || f.Head == a.Chain.Current().Record.Head {
		return
	}
	sealed, isSeal := entry.ParseSeal(r.Log.Tree.NewReader().Entry(f.Head.Size - 1))
	if !isSeal {
		return
	}
	if r.job.Pending.Reach() < f.Head.Size {
		// That state would take a replay of all that the ruling voids, which an intruder can make as slow as it likes.
		f.LastSealSkipped = true
		return
	}
	f.WrongSeal = sealed != r.undecided.State.Root()
}
