package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/internal/progress"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
)

// Seals are judged as replicas then saw the log, so their check applies what later rulings void. An intruder
// can make that as costly as it likes. So from the first such change, the check of a stretch has the
// allowance of a replay without the ruling. The next stretch starts from the recovery's state, and owes it nothing.

// rulingAfter returns, of the recoveries' rulings that the stretch's replicas did not know, the one that
// reaches furthest back. If none reaches into the stretch, it returns the draft.
func (r *Result) rulingAfter(stretch replay.Job) (ruling rules.Ruling, isCertified bool) {
	for _, e := range r.job.Epochs[len(stretch.Epochs):] {
		if e.Ruling.Reach() < ruling.Reach() {
			ruling = e.Ruling
		}
	}
	if ruling.Reach() < stretch.Size {
		return ruling, true
	}
	return r.Findings.Ruling, false
}

// checkStretch checks the seals from entry first on, in the stretch that began at since. It returns the index
// up to which it did, which is less than job.Size if what the ruling voids costs too much.
func (a *Auditor) checkStretch(ctx context.Context, r *Result, job replay.Job, since, first uint64, ruling rules.Ruling) (found replay.FalseSeals, end uint64, err error) {
	job.CountFrom = r.firstFallen(max(since, ruling.Reach()), job.Size)
	end = max(first, job.CountFrom)
	if first < end {
		before := job
		before.Size = end
		before.Epochs = slices.DeleteFunc(slices.Clone(job.Epochs), func(e rules.Epoch) bool { return e.Index > end })
		found, err = replay.CheckSeals(ctx, before, first, r.job.From)
	}
	if err != nil || end == job.Size {
		return found, end, err
	}
	underRuling := &Result{Replay: r.Replay, Findings: new(Findings)}
	underRuling.Findings.Head, underRuling.Findings.Ruling = r.Findings.Head, ruling
	left, err := a.allowanceLeft(underRuling, contactBytes, func(line *replay.Line) bool { return since <= line.Index && line.Index < job.Size })
	if errors.Is(err, replay.ErrTooWide) {
		return found, end, nil
	}
	if err != nil {
		return found, end, err
	}
	report, done := job.Progress, end-first
	job.Progress = func(more uint64) { report(done + more) }
	later, end, err := replay.CheckSealsWithin(ctx, job, end, r.job.From, left)
	found.Join(later)
	return found, end, err
}

// firstFallen is the index of the first verdict from one index up to end, or else end. Until then the rulings change nothing.
func (r *Result) firstFallen(from, end uint64) uint64 {
	if from < end {
		_, first := r.Replay.Ledger.Finder().From(from)
		for line := range r.Replay.Ledger.Lines(first) {
			return min(line.Index, end)
		}
	}
	return end
}

func describeTooCostly(s rules.Stretch) string {
	return fmt.Sprintf("the seals from entry %d to entry %d are NOT checked: they follow changes that a recovery voided, and that cost too much to apply", s.First, s.End-1)
}

// logTooCostly keeps a monitor's "all is well" from seeming to cover them.
func (s *Seals) logTooCostly(log *progress.Log) {
	for _, stretch := range s.TooCostly {
		log.Printf("%s", describeTooCostly(stretch))
	}
}
