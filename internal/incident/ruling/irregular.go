package ruling

import (
	"context"
	"iter"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/spill"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// An irregular change is valid, so a replay applies it, but the leader should have
// refused it (rules/irregular.go). This file lists those since the latest recovery,
// and decide.go carries out what the trustees decide about them.

// An irregular is one irregular change, as one replay saw it.
type irregular struct {
	index uint64
	id    entry.ID
	kind  rules.Irregularity
	// doubtful says that an honest leader may have logged it.
	doubtful bool
	// voided says that the ruling's VoidIrregular took it. Otherwise it stands.
	voided bool
	// excused says that it is an ordinary new record, which a forgery left without some
	// of its numbers. Its verdict says so already, and it needs no decision.
	excused bool
}

// findIrregular yields, in order, the irregular changes from index first on. An intruder
// chooses their number, so they are worked out again on each use. The entry at index
// lost is the first that the replay lacked.
func findIrregular(r *replay.Result, first, lost uint64, lapsed *spill.Array[bool], scratch string) iter.Seq[irregular] {
	return func(yield func(irregular) bool) {
		doubts := verdict.Doubts{Scratch: scratch}
		nextLine, stop := iter.Pull(r.Ledger.Lines(0))
		defer stop()
		line, _ := nextLine()
		isLateOrder := r.LateOrders()
		for remark := range r.Remarks(first) {
			kind := kindOf(remark, lapsed, isLateOrder)
			if kind == rules.Regular {
				continue
			}
			// What was skipped before a change can make an honest one look irregular.
			for line != nil && line.Index < remark.Index {
				if line.Code() != 0 {
					doubts.Skipped(line.Action().Change.Op)
				}
				line, _ = nextLine()
			}
			if lost < remark.Index {
				doubts.Lost()
			}
			a := remark.Action()
			c := verdict.Irregular{Kind: kind, Op: a.Change.Op, Signers: a.Signers, Rival: remark.Rival}
			if line != nil && line.Index == remark.Index {
				c.Class = line.Class
			}
			op, _ := c.Op.(*entry.RecordOp)
			found := irregular{
				index:    remark.Index,
				id:       a.Change.ID(),
				kind:     kind,
				doubtful: doubts.MayBeHonest(c),
				voided:   remark.Voided,
				excused:  kind == rules.PartOfName && c.Class == verdict.Dependent && op.Addresses == op.Name.Range,
			}
			if !yield(found) {
				return
			}
		}
	}
}

// kindOf adds to the kinds that the rules define those that only an audit finds.
func kindOf(remark *replay.Remark, lapsed *spill.Array[bool], isLateOrder func(*replay.Remark) bool) rules.Irregularity {
	switch {
	case remark.Irregular != rules.Regular:
		return remark.Irregular
	case remark.Expires && lapsed.Get(remark.Index):
		return rules.Lapsed
	case remark.Swells:
		return rules.SwellsAnswers
	case remark.FalseClaim:
		return rules.FalseClaim
	case isLateOrder(remark):
		return rules.LateOrder
	}
	return rules.Regular
}

// listIrregular counts the changes, and describes as many as the findings hold.
// decision gives each one's, and one of the replays must have a remark on each.
func listIrregular(f *findings.Findings, all iter.Seq[irregular], decision func(irregular) findings.Decision, replays ...*replay.Result) {
	// Those that need a ruling each come first, so that no flood crowds them out.
	var urgent, rest []irregular
	for c := range all {
		if c.excused {
			continue
		}
		countIrregular(&f.Irregulars, c, decision(c))
		list := &rest
		if c.doubtful && decision(c) == "" {
			list = &urgent
		}
		if len(*list) < verdict.MaxListed {
			*list = append(*list, c)
		}
	}
	listed := map[uint64]irregular{}
	for _, c := range slices.Concat(urgent, rest)[:min(f.Irregulars.Found, verdict.MaxListed)] {
		listed[c.index] = c
	}
	for _, r := range replays {
		for remark := range r.Remarks(0) {
			if c, ok := listed[remark.Index]; ok {
				change := findings.DescribeRemark(remark)
				change.Irregular, change.Doubtful = c.kind, c.doubtful
				change.Decision = decision(c)
				f.Irregular = append(f.Irregular, change)
				delete(listed, c.index)
			}
		}
	}
	slices.SortFunc(f.Irregular, findings.ByIndex)
}

func countIrregular(n *findings.Irregulars, c irregular, decision findings.Decision) {
	if n.Kinds == nil {
		n.Kinds = map[rules.Irregularity]int{}
	}
	n.Found++
	n.Kinds[c.kind]++
	switch decision {
	case findings.Keep:
		n.Kept++
	case findings.Void:
		n.Voided++
	default:
		n.Undecided++
		if c.doubtful {
			n.Doubtful++
		}
	}
}

// FirstIrregular returns the first irregular change of a replay from index first on, or an earlier one that only those entries show, or nil.
// It also counts the transfers there that may have lapsed, and that too few witnesses date.
func FirstIrregular(ctx context.Context, witnesses *snapshots.Set, r *replay.Result, first uint64, scratch string) (_ *findings.Change, undated int) {
	lapsed, left := findLapsed(ctx, witnesses, r, first, scratch)
	for found := range findIrregular(r, first, findings.FirstNewGap(r.Gaps, nil), lapsed, scratch) {
		return describeIrregular(r, found), left.all
	}
	if claim, found := r.ExposedClaim(first); found {
		return describeIrregular(r, irregular{index: claim, kind: rules.FalseClaim, doubtful: true}), left.all
	}
	return nil, left.all
}

func describeIrregular(r *replay.Result, found irregular) *findings.Change {
	for remark := range r.Remarks(found.index) {
		c := findings.DescribeRemark(remark)
		c.Irregular, c.Doubtful = found.kind, found.doubtful
		return &c
	}
	return nil
}
