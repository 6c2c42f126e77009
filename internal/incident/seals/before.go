package seals

import (
	"context"
	"fmt"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
)

// TrueUntil tells on which states some changes were admitted. Those from entry first up to the one that
// it returns, which is at most end, follow only true seals. They must all lie after the latest recovery, and before
// any lost entry. A true last seal would not show that, since an intruder can put the true state back. Call it after Recall.
// Unless the answer decides what is voided, a Hurried check goes by the seals that are checked already, or else are at hand.
func (c *Check) TrueUntil(ctx context.Context, first, end uint64, decides bool) (uint64, error) {
	stretch, since := c.stretchAt(first)
	if known := c.knownSince(since)[0]; c.Hurried && !decides && !c.isAtHand(end) {
		if known.False.Count > 0 {
			end = min(end, known.False.First)
		}
		return min(end, known.End), nil
	}
	first, err := c.sealBefore(first, since)
	if err != nil {
		return 0, err
	}
	for _, known := range c.knownSince(since) {
		if !known.Contains(first) {
			continue
		}
		if known.False.Count > 0 && known.False.Last >= first {
			return min(end, max(first, known.False.First)), nil
		}
		first = known.End
	}
	if first >= end {
		return end, nil
	}
	meter := c.Log.Meter("seals before the irregular changes", end-first)
	defer meter.Stop()
	o := replay.SealOptions{First: first, Progress: meter.Set, LeavesCostly: true}
	found, checked, err := c.checkStretch(ctx, stretch.EndingAt(end), o, since, c.Findings.Ruling)
	if err != nil {
		return 0, fmt.Errorf("checking the seals from entry %d: %w", first, err)
	}
	if found.Count > 0 {
		return found.First, nil
	}
	return checked, nil
}

// isAtHand reports whether the entries up to end are few, and were just read or are in the directory's own copy.
func (c *Check) isAtHand(end uint64) bool {
	if end > quickSeals {
		return false
	}
	for first := uint64(0); first < min(end, c.Findings.Resumed); first += stitch.ChunkSize {
		if !c.Entries.Kept(first / stitch.ChunkSize) {
			return false
		}
	}
	return true
}

// sealBefore returns the index of the last seal from since up to an entry, or else since.
func (c *Check) sealBefore(index, since uint64) (uint64, error) {
	for reader := c.Entries.Tree.NewReader(); index > since; index-- {
		b := reader.Entry(index - 1)
		if b == nil {
			return 0, provenlog.ErrSourceChanged
		}
		if _, isSeal := entry.ParseSeal(b); isSeal {
			return index - 1, nil
		}
	}
	return since, nil
}

// knownSince returns, in order, the stretches after the latest recovery whose seals an earlier run or the replay has checked.
func (c *Check) knownSince(since uint64) []replay.CheckedSeals {
	known := &c.Findings.Seals
	recalled := replay.CheckedSeals{Stretch: rules.Stretch{First: since, End: known.Checked.Size}}
	for _, skipped := range known.TooCostly {
		if skipped.End > since {
			recalled.End = min(recalled.End, skipped.First)
		}
	}
	for _, found := range known.False {
		if found.Last >= since {
			recalled.False.Join(found)
		}
	}
	return append([]replay.CheckedSeals{recalled}, c.Passed...)
}
