package ruling

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// An irregular change is valid, so a replay applies it, but the leader should have
// refused it (rules/irregular.go). This file lists those since the latest recovery,
// doubt.go finds those that may be honest, and decide.go carries out what the trustees decide about them.

// An irregular is one irregular change, as one replay saw it.
type irregular struct {
	index uint64
	id    entry.ID
	kind  rules.Irregularity
	// gainer is the holder that it enrols or transfers numbers to, or else the pool.
	gainer entry.HolderID
	// doubt is set only by doubts.mark.
	doubt findings.Doubt
	// noAlarm is as in findings.Change.
	noAlarm bool
	// byStretch says that a ruling's VoidIrregular can take it, and voided that one did. Otherwise it stands.
	byStretch, voided bool
	// refusable says that it was irregular in the state which the log had led to, with no draft ruling.
	refusable bool
	// excused says that it is an ordinary new record, which a forgery left without some
	// of its numbers. Its verdict says so already, and it needs no decision.
	excused bool
}

// findIrregular yields, in order, the irregular changes from index first on. An intruder
// chooses their number, so they are worked out again on each use.
func findIrregular(r *replay.Result, first uint64, timings *spill.Array[timing]) iter.Seq[irregular] {
	return func(yield func(irregular) bool) {
		verdicts, isLateOrder := r.Ledger.Finder(), r.LateOrders()
		for remark := range r.Remarks(first) {
			var when timing
			if remark.Expires {
				when = timings.Get(remark.Index)
			}
			later := foundLater(remark, when, isLateOrder)
			if remark.Irregular == rules.Regular && later == rules.Regular {
				continue
			}
			change := remark.Action().Change
			c := irregular{index: remark.Index, id: change.ID(), kind: cmp.Or(remark.Irregular, later), byStretch: remark.Irregular != rules.Regular, voided: remark.Voided}
			if code := change.Op.Code(); code == entry.CodeTransfer || code == entry.CodeEnrol {
				parties := change.Parties()
				c.gainer = parties[len(parties)-1]
			}
			// An intruder can make any change dependent with a decoy, so that excuses no other fault.
			if c.kind == rules.PartOfName && isCutShort(change.Op.(*entry.RecordOp), verdicts.Find(c.index)) {
				c.kind = cmp.Or(remark.Besides, later, rules.PartOfName)
				c.excused = c.kind == rules.PartOfName
			}
			c.noAlarm = c.kind == rules.Undated || c.kind == rules.Lapsed && when != late
			if !yield(c) {
				return
			}
		}
	}
}

// isCutShort reports whether op is for all of its record's name, and lacks some of those numbers only since a skipped change gave them.
func isCutShort(op *entry.RecordOp, v *verdict.Verdict) bool {
	return v != nil && v.Class == verdict.Dependent && op.Addresses == op.Name.Range
}

// foundLater gives the kinds that no stretch voids. Most are known only once a replay is over.
func foundLater(remark *replay.Remark, when timing, isLateOrder func(*replay.Remark) bool) rules.Irregularity {
	switch {
	case remark.Swells:
		return rules.SwellsAnswers
	case when == notDated:
		return rules.Undated
	case when != inTime:
		return rules.Lapsed
	case remark.FalseClaim:
		return rules.FalseClaim
	case remark.EndsUnseenList:
		return rules.EndsUnseen
	case remark.Besides == rules.TakesCustody:
		return rules.TakesCustody
	case isLateOrder(remark):
		return rules.LateOrder
	}
	return rules.Regular
}

// withUnruled adds, to the changes that are irregular under a ruling, those that were when they were logged, and that stand.
// A ruling can void the demand that a change did not meet, or the removal of the key that approved it.
func withUnruled(ruled, unruled iter.Seq[irregular], r *replay.Result) iter.Seq[irregular] {
	return func(yield func(irregular) bool) {
		verdicts := r.Ledger.Finder()
		next, stop := iter.Pull(ruled)
		defer stop()
		now, more := next()
		for c := range unruled {
			for ; more && now.index < c.index; now, more = next() {
				if !yield(now) {
					return
				}
			}
			switch fell := verdicts.Find(c.index); {
			case c.excused:
			case more && now.index == c.index && !now.excused:
				now.refusable = c.kind.IsVoidedByStretch()
			case more && now.index == c.index:
				now.kind, now.excused, now.refusable = c.kind, false, true
			case (fell == nil || fell.Partly()) && !r.Gaps.Cover(replay.Gap{First: c.index, End: c.index + 1}):
				if c.byStretch, c.refusable = false, true; !yield(c) {
					return
				}
			}
		}
		for more && yield(now) {
			now, more = next()
		}
	}
}

// before leaves out the changes from index end on.
func before(all iter.Seq[irregular], end uint64) iter.Seq[irregular] {
	return func(yield func(irregular) bool) {
		for c := range all {
			if c.index >= end || !yield(c) {
				return
			}
		}
	}
}

// listIrregular counts the changes, and describes as many as the findings hold.
// decision gives each one's, and one of the replays must have a remark on each.
func listIrregular(f *findings.Findings, all iter.Seq[irregular], decision func(irregular) findings.Decision, replays ...*replay.Result) {
	// Those that need a ruling each come first, so that no flood crowds them out. Nor may any crowd out an alarm.
	var urgent, rest, quiet []irregular
	most := cmp.Or(f.MostListed, verdict.MaxListed)
	for c := range all {
		if c.excused {
			continue
		}
		countIrregular(&f.Irregulars, c, decision(c))
		list := &rest
		if c.noAlarm {
			list = &quiet
		} else if c.doubt != "" && decision(c) == "" {
			list = &urgent
		}
		if len(*list) < most {
			*list = append(*list, c)
		}
	}
	listed := map[uint64]irregular{}
	for _, c := range slices.Concat(urgent, rest, quiet)[:min(f.Irregulars.Found, most)] {
		listed[c.index] = c
	}
	if f.Irregulars.Found > most {
		f.Irregulars.Unlisted = leadsOf(all, func(c irregular) bool {
			_, isListed := listed[c.index]
			return !isListed && !c.excused && findings.IsIntruders(c.doubt, decision(c))
		})
	}
	for _, r := range replays {
		for remark := range r.Remarks(0) {
			if c, ok := listed[remark.Index]; ok {
				change := c.describe(remark)
				change.Decision = decision(c)
				f.Irregular = append(f.Irregular, change)
				delete(listed, c.index)
			}
		}
	}
	slices.SortFunc(f.Irregular, findings.ByIndex)
}

// leadsOf sums up the chosen changes. An intruder picks what a flood crowds out of the list, so the leads cannot go by that alone.
func leadsOf(all iter.Seq[irregular], isChosen func(irregular) bool) *findings.UnlistedIrregular {
	leads, known := new(findings.UnlistedIrregular), map[entry.HolderID]bool{entry.Pool: true}
	for c := range all {
		if !isChosen(c) {
			continue
		}
		leads.First = min(cmp.Or(leads.First, c.index), c.index)
		if !known[c.gainer] {
			known[c.gainer], leads.Gainers = true, append(leads.Gainers, c.gainer)
		}
	}
	return leads
}

func countIrregular(n *findings.Irregulars, c irregular, decision findings.Decision) {
	if n.Kinds == nil {
		n.Kinds = map[rules.Irregularity]int{}
	}
	n.Found++
	n.Kinds[c.kind]++
	n.Undated = n.Kinds[rules.Undated]
	switch decision {
	case findings.Keep:
		n.Kept++
	case findings.Void:
		n.Voided++
	default:
		n.Undecided++
		if c.doubt != "" {
			n.Doubtful++
		}
	}
}

// FirstIrregular returns the first irregular change of a replay, from index first on, that is cause for alarm, or an earlier one that only
// those entries show, or nil. It also counts the transfers before it that may have lapsed, and are no such cause. It takes every seal for true.
// cosigned is the time of the freshest checkpoint that the caller has verified. If it is zero, the witnesses are asked.
func FirstIrregular(ctx context.Context, witnesses *snapshots.Set, cosigned time.Time, r *replay.Result, first uint64, scratch string) (_ *findings.Change, quiet int) {
	witnessed := func() time.Time { return cosigned }
	if cosigned.IsZero() {
		witnessed = clockOf(ctx, witnesses)
	}
	timings, _ := findLapsed(ctx, witnesses, witnessed, r, first, scratch)
	for found := range findIrregular(r, first, timings) {
		if !found.noAlarm {
			return describeIrregular(r, found), quiet
		}
		quiet++
	}
	if claim, found := r.ExposedClaim(first); found {
		return describeIrregular(r, irregular{index: claim, kind: rules.FalseClaim}), quiet
	}
	return nil, quiet
}

func describeIrregular(r *replay.Result, found irregular) *findings.Change {
	if !found.kind.IsVoidedByStretch() {
		found.doubt = findings.DoubtKind
	}
	for remark := range r.Remarks(found.index) {
		return new(found.describe(remark))
	}
	return nil
}

func (c irregular) describe(remark *replay.Remark) findings.Change {
	change := findings.DescribeRemark(remark)
	change.Irregular, change.Doubtful, change.Doubt, change.NoAlarm = c.kind, c.doubt != "", c.doubt, c.noAlarm
	return change
}
