package audit

import (
	"slices"

	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/trust"
)

// A bracket is one witness's last checkpoint on one side of something, and its
// first on the other. Either may be nil.
type bracket struct {
	last, next *cosign.Retained
	rounds     int
	// cut says that the witness did not answer about one side.
	cut bool
}

// brackets are many witnesses' brackets, the tightest first.
type brackets struct {
	group      trust.Group
	each       []bracket
	last, next []cosign.Retained
	rounds     int
	// outstanding counts the witnesses that may yet answer.
	outstanding int
	// answered counts the witnesses that answered in full.
	answered int
	// allLater counts those that have no last, and whose next is of the first epoch.
	allLater int
}

// vouched returns the first checkpoint that an honest witness must match or outdo.
func (b brackets) vouched(checkpoints []cosign.Retained) (cosign.Retained, bool) {
	if len(checkpoints) < b.group.Credible() {
		return cosign.Retained{}, false
	}
	return checkpoints[b.group.Credible()-1], true
}

// period lies between an honest witness's time on an earlier checkpoint, and one's time on a later.
func (b brackets) period() Period {
	after, _ := b.vouched(latestFirst(b.last))
	p := b.surePeriod()
	if p.Before.IsZero() || !after.Time.After(p.Before) { // or else some were shown an old checkpoint late
		p.After = after.Time.UTC()
	}
	return p
}

// surePeriod is a wider period, in which the entry must have been saved. The log key can show an old checkpoint,
// at any time, to all the witnesses that it left out of a quorum. With the liars, they are still short of one.
func (b brackets) surePeriod() (p Period) {
	next := latestFirst(b.next)
	slices.Reverse(next)
	before, _ := b.vouched(next)
	p.Before = before.Time.UTC()
	if last := latestFirst(b.last); len(last) >= b.group.Quorum {
		p.After = last[b.group.Quorum-1].Time.UTC()
	}
	return p
}

func latestFirst(checkpoints []cosign.Retained) []cosign.Retained {
	return slices.SortedFunc(slices.Values(checkpoints), func(a, b cosign.Retained) int { return b.Time.Compare(a.Time) })
}
