package seals

import (
	"math"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
)

// CompareLast compares the head's last seal with the state that honest replicas would have
// had. They had every entry, and knew of no draft ruling. Call it after FindRevived and Recall.
func (c *Check) CompareLast(h *ruling.Hearing) {
	f := c.Findings
	// An epoch that has yet to log anything has sealed nothing.
	if f.Head == c.Chain.Current().Record.Head {
		return
	}
	last := c.Entries.Tree.NewReader().Entry(f.Head.Size - 1)
	if last != nil && f.Basis != findings.Ruled { // the trustees may cut anywhere
		f.Unsealed = findings.UnsealedAlarm(last, f.Head.Size, c.Chain.Current()) != nil
	}
	// What a drafted record gives up is not among the holes, but the replay went without it too.
	lacksEntries := len(c.Holes) > 0 || findings.FirstNewGap(c.Replay.Gaps, f.Lost) != math.MaxUint64
	sealed, isSeal := entry.ParseSeal(last)
	if f.WrongSeal || lacksEntries || !isSeal {
		return
	}
	switch {
	case c.Pending.Reach() >= f.Head.Size:
		f.WrongSeal = sealed != h.Undecided.State.Root()
	case !h.UnruledRoot.IsZero():
		f.WrongSeal = sealed != h.UnruledRoot
	default:
		// An intruder gains nothing by this: nobody is accused, and it could have hidden its false seals behind a true one.
		f.LastSealSkipped = !f.SealsAreSettled()
	}
}
