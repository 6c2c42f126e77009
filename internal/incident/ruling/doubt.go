package ruling

import (
	"context"
	"iter"
	"math"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/rules"
)

// An irregular change is in doubt unless it is shown that no honest leader logged it. An honest leader admits a change
// on the state of the seal before it, and knows of no draft ruling. So the proof has two parts: that seal is true, and the
// rules find the change irregular in the replay without the ruling. It needs no list of what each condition reads.
// See journal/doubt.md.

// doubts is what that proof needs besides the change.
type doubts struct {
	// lost is the first entry that the replay went without.
	lost uint64
	// base is how many entries the replay took from a base.
	base uint64
	// trueUntil is as Hearing.TrueUntil gives it.
	trueUntil uint64
	// lastCopy has the last entry with the ID of each irregular change.
	lastCopy *spill.Map[entry.ID, uint64]
}

// findDoubts checks seals only if some change has no other doubt. decides is as in Hearing.TrueUntil.
func (h *Hearing) findDoubts(ctx context.Context, all iter.Seq[irregular], decides bool) (d *doubts, err error) {
	d = &doubts{base: h.Findings.BaseSize(), lost: findings.FirstNewGap(h.Replay.Gaps, h.Findings.Lost), lastCopy: spill.NewMap[entry.ID, uint64](h.Dir)}
	first, last, none := uint64(math.MaxUint64), uint64(0), true
	for c := range all {
		d.lastCopy.Set(c.id, max(c.index, 1))
		// To check a seal before a base would take the whole log. Such a change stays in doubt.
		if none = false; !c.excused && d.of(c) == findings.DoubtSeal && c.index >= d.base {
			first, last = min(first, c.index), c.index
		}
	}
	if none {
		return d, nil
	}
	for v := range h.Replay.Ledger.All() { // no change applies twice, so a later copy has a verdict
		if index := d.lastCopy.Get(v.ID); index != 0 && index < v.Index {
			d.lastCopy.Set(v.ID, v.Index)
		}
	}
	if first <= last {
		d.trueUntil, err = h.TrueUntil(ctx, first, last+1, decides)
	}
	if err != nil && !decides { // saved progress may stand in for entries that no source has any more
		h.Log.Printf("the seals before the irregular changes stay unchecked: %v", err)
		return d, ctx.Err()
	}
	return d, err
}

// of gives the strongest doubt. The leads still follow a change that has only one of the last two.
func (d *doubts) of(c irregular) findings.Doubt {
	switch {
	case c.kind == rules.BadHandle: // on every state, and with any signatures
		return ""
	case !c.kind.IsVoidedByStretch(): // an audit judges those by more than a leader can know
		return findings.DoubtKind
	case d.lost < c.index:
		return findings.DoubtLoss
	case !c.refusable:
		return findings.DoubtRuling
	case d.lastCopy.Get(c.id) > c.index: // a void takes every later entry with the ID, which does not cover the signatures
		return findings.DoubtCopy
	case d.trueUntil <= c.index || c.index < d.base:
		return findings.DoubtSeal
	}
	return ""
}

// mark gives each change its doubt.
func (d *doubts) mark(all iter.Seq[irregular]) iter.Seq[irregular] {
	return func(yield func(irregular) bool) {
		for c := range all {
			if c.doubt = d.of(c); !yield(c) {
				return
			}
		}
	}
}
