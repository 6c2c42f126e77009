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
func (c *Check) rulingAfter(stretch replay.Log) (ruling rules.Ruling, isCertified bool) {
	for _, e := range c.Input.Epochs[len(stretch.Epochs):] {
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
	stretch, _ := c.stretchAt(s.First)
	ruling, _ := c.rulingAfter(stretch)
	return ruling.Reach() < s.End
}

// checkStretch checks the seals from o.First on, in the stretch that began at since. It returns the index
// up to which it did, which is less than log.Size if they, or what the ruling voids, cost too much.
func (c *Check) checkStretch(ctx context.Context, log replay.Log, o replay.SealOptions, since uint64, ruling rules.Ruling) (found replay.FalseSeals, end uint64, err error) {
	o.Signatures, o.Before, o.Waypoints = c.Replay, c.Prior.From, c.Prior.Waypoints
	countFrom := c.firstFallen(max(since, ruling.Reach()), log.Size)
	end = max(o.First, countFrom)
	if o.First < end {
		checked, err := replay.CheckSeals(ctx, log.EndingAt(end), o)
		if found = checked.False; err != nil || checked.End < end {
			return found, checked.End, err
		}
	}
	if end == log.Size {
		return found, end, nil
	}
	allowance := c.allowance(c.Findings.Head.Size)
	// The trie counts only wide changes and cuts, and a flood of other changes fills memory too.
	flooded, err := c.Replay.Ledger.FloodedAt(countFrom, log.Size, allowance.Bytes)
	if err != nil || flooded <= end {
		return found, end, err
	}
	rest := o
	rest.First, rest.LeavesCostly = end, o.LeavesCostly || found.Count > 0
	rest.Progress = func(more uint64) { o.Progress(rest.First - o.First + more) }
	later, err := replay.CheckSealsWithin(ctx, log.EndingAt(flooded), rest, countFrom, allowance)
	found.Join(later.False)
	return found, max(end, later.End), err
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
