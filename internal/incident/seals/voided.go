package seals

import (
	"context"
	"math"

	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
)

const (
	// quickReads is the work on wide changes that a plain audit does: up to a quarter of a minute.
	quickReads = 1 << 25
	// A record that grows is held several times over, and the audit has its own state too.
	memoryShare = 8
)

// checksAll reports whether the check goes on however long it takes.
func (c *Check) checksAll() bool { return c.Scan || c.Overdue }

// allowance may depend on the machine, unlike that of a replay without the ruling, since no record depends on it.
func (c *Check) allowance(size uint64) replay.Cost {
	most := ruling.Allowance(c.Allowance, size)
	if c.Allowance == nil {
		most.Reads = quickReads
	}
	if c.checksAll() {
		most.Reads = math.MaxInt64
	}
	if c.checksAll() && c.Allowance == nil {
		most.Bytes = max(most.Bytes, int64(memory.Allowed()/memoryShare))
	}
	return most
}

// rulingAfter returns, of the recoveries' rulings that the stretch's replicas did not know, the one that
// reaches furthest back. If none reaches into the stretch, it returns the draft.
func (c *Check) rulingAfter(stretch replay.Job) (ruling rules.Ruling, isCertified bool) {
	for _, e := range c.Job.Epochs[len(stretch.Epochs):] {
		if e.Ruling.Reach() < ruling.Reach() {
			ruling = e.Ruling
		}
	}
	if ruling.Reach() < stretch.Size {
		return ruling, true
	}
	return c.Findings.Ruling, false
}

// isRuledOn reports whether a later recovery's ruling, or the draft, reaches into a stretch between recoveries.
func (c *Check) isRuledOn(s rules.Stretch) bool {
	job, _ := c.stretchAt(s.First)
	ruling, _ := c.rulingAfter(job)
	return ruling.Reach() < s.End
}

// checkStretch checks the seals from entry first on, in the stretch that began at since. It returns the index
// up to which it did, which is less than job.Size if they, or what the ruling voids, cost too much.
func (c *Check) checkStretch(ctx context.Context, job replay.Job, since, first uint64, ruling rules.Ruling) (found replay.FalseSeals, end uint64, err error) {
	job.CountFrom = c.firstFallen(max(since, ruling.Reach()), job.Size)
	end = max(first, job.CountFrom)
	if first < end {
		checked, err := replay.CheckSeals(ctx, job.EndingAt(end), first, c.Job.From)
		if found = checked.False; err != nil || checked.End < end {
			return found, checked.End, err
		}
	}
	if end == job.Size {
		return found, end, nil
	}
	job.LeavesCostlySeals = job.LeavesCostlySeals || found.Count > 0
	allowance := c.allowance(c.Findings.Head.Size)
	// The trie counts only wide changes and cuts, and a flood of other changes fills memory too.
	flooded, err := c.Replay.Ledger.FloodedAt(job.CountFrom, job.Size, allowance.Bytes)
	if err != nil || flooded <= end {
		return found, end, err
	}
	report, done := job.Progress, end-first
	job.Progress = func(more uint64) { report(done + more) }
	later, end, err := replay.CheckSealsWithin(ctx, job.EndingAt(flooded), end, c.Job.From, allowance)
	found.Join(later)
	return found, end, err
}

// firstFallen is the index of the first verdict from one index up to end, or else end. Until then the rulings change nothing.
func (c *Check) firstFallen(from, end uint64) uint64 {
	if from < end {
		_, first := c.Replay.Ledger.Finder().From(from)
		for line := range c.Replay.Ledger.Lines(first) {
			return min(line.Index, end)
		}
	}
	return end
}
