package audit

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/spill"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// An irregular change is valid, so a replay applies it, but the leader should have
// refused it (rules/irregular.go). This file lists those since the latest recovery,
// and decide.go carries out what the trustees decide about them.

// Irregulars counts the irregular changes since the latest recovery.
type Irregulars struct {
	Found int                        `json:"found"`
	Kinds map[rules.Irregularity]int `json:"kinds,omitempty"`
	// Each one found is voided, kept or undecided.
	Voided    int `json:"voided"`
	Kept      int `json:"kept"`
	Undecided int `json:"undecided"`
	// Doubtful counts the undecided ones that an honest leader may have logged.
	Doubtful int `json:"doubtful"`
	// Undated counts the transfers that may have lapsed, and that too few witnesses dated.
	Undated int `json:"undated,omitempty"`
}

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

// firstNewGap returns the first entry that a replay went without and the replicas had,
// since no earlier recovery gave it up. It is beyond any index if there is none.
func firstNewGap(gaps replay.Gaps, givenUp []trust.Hole) uint64 {
	givenUp = slices.SortedFunc(slices.Values(givenUp), func(a, b trust.Hole) int { return cmp.Compare(a.First, b.First) })
	for _, gap := range gaps {
		index := gap.First
		for _, hole := range givenUp {
			if hole.First <= index && index < hole.End {
				index = hole.End
			}
		}
		if index < gap.End {
			return index
		}
	}
	return math.MaxUint64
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
		for remark := range r.Remarks(first) {
			kind := kindOf(remark, lapsed)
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
func kindOf(remark *replay.Remark, lapsed *spill.Array[bool]) rules.Irregularity {
	switch {
	case remark.Irregular != rules.Regular:
		return remark.Irregular
	case remark.Expires && lapsed.Get(remark.Index):
		return rules.Lapsed
	case remark.Swells:
		return rules.SwellsAnswers
	}
	return rules.Regular
}

// describeRemark lays out the change that a remark is about.
func describeRemark(remark *replay.Remark) Change {
	a := remark.Action()
	c := describe(a.Index, a.Change, a.Signers)
	c.Unsigned = nil
	return c
}

// listIrregular counts the changes, and describes as many as the findings hold.
// decision gives each one's, and one of the replays must have a remark on each.
func (f *Findings) listIrregular(all iter.Seq[irregular], decision func(irregular) Decision, replays ...*replay.Result) {
	// Those that need a ruling each come first, so that no flood crowds them out.
	var urgent, rest []irregular
	for c := range all {
		if c.excused {
			continue
		}
		f.Irregulars.count(c, decision(c))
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
				change := describeRemark(remark)
				change.Irregular, change.Doubtful = c.kind, c.doubtful
				change.Decision = decision(c)
				f.Irregular = append(f.Irregular, change)
				delete(listed, c.index)
			}
		}
	}
	slices.SortFunc(f.Irregular, byIndex)
}

func byIndex(a, b Change) int { return cmp.Compare(a.Index, b.Index) }

func (n *Irregulars) count(c irregular, decision Decision) {
	if n.Kinds == nil {
		n.Kinds = map[rules.Irregularity]int{}
	}
	n.Found++
	n.Kinds[c.kind]++
	switch decision {
	case Keep:
		n.Kept++
	case Void:
		n.Voided++
	default:
		n.Undecided++
		if c.doubtful {
			n.Doubtful++
		}
	}
}

// describeIrregular says in a line what an irregular change is.
func (c *Change) describeIrregular() string {
	return fmt.Sprintf("entry %d, %s: %s: %s", c.Index, c.Irregular, c.Says, c.Irregular.Meaning())
}

func (f *Findings) writeIrregular(w io.Writer) {
	n := f.Irregulars
	if n.Undated > 0 {
		fmt.Fprintf(w, "WARNING:     too few witnesses answered to tell whether %d transfers had lapsed\n", n.Undated)
	}
	if n.Found == 0 {
		return
	}
	fmt.Fprintf(w, "IRREGULAR:   %d valid changes that the leader should have refused", n.Found)
	for _, kind := range slices.Sorted(maps.Keys(n.Kinds)) {
		fmt.Fprintf(w, "; %d %s", n.Kinds[kind], kind)
	}
	fmt.Fprintf(w, "\n             %d voided, %d kept, %d undecided\n", n.Voided, n.Kept, n.Undecided)
	const shown = 5
	for i := range f.Irregular[:min(len(f.Irregular), shown)] {
		fmt.Fprintf(w, "             %s\n", f.Irregular[i].describeIrregular())
	}
	if n.Undecided > 0 {
		fmt.Fprintln(w, "             a recovery needs --irregular keep or --irregular void, or a ruling on each")
	}
}
