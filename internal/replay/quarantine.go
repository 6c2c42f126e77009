package replay

import (
	"cmp"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/verdict"
)

func byIndex(a, b Action) int { return cmp.Compare(a.Index, b.Index) }

func (a Action) op() entry.Op {
	if a.Change == nil {
		return nil
	}
	return a.Change.Op
}

// claims keeps a Judge in step with the repairs, as it is led through the log.
type claims struct {
	verdict.Judge
	repairs []Action
}

// reach lets the claims lapse that were overridden before index.
func (c *claims) reach(index uint64) {
	for ; len(c.repairs) > 0 && c.repairs[0].Index < index; c.repairs = c.repairs[1:] {
		c.Lapse(c.repairs[0].op())
	}
}

// claims restores those that the result's quarantine has left, or only those on holders.
func (r *Result) claims(holdersOnly bool) *claims {
	c := &claims{repairs: r.repairs}
	for i, action := range r.Skipped {
		if op := action.op(); op != nil && (!holdersOnly || onHolders(op)) {
			c.reach(action.Index)
			c.Claim(op, &r.Quarantine[i])
		}
	}
	c.reach(r.Size)
	return c
}

func onHolders(op entry.Op) bool { return op.Code() < entry.CodeAddNumbers }

// judge adds the verdicts on skips, which lie beyond r.Size, to the quarantine.
func (r *Result) judge(skips []skip, by *run) {
	if len(skips) == 0 {
		return
	}
	r.Quarantine, r.Skipped = slices.Clip(r.Quarantine), slices.Clip(r.Skipped)
	c := r.claims(false)
	slices.SortFunc(skips, func(a, b skip) int { return byIndex(a.Action, b.Action) })
	for i := range skips {
		k := &skips[i]
		c.reach(k.Index)
		v := c.Next(&verdict.Skip{Index: k.Index, ID: k.id, Op: k.op(), Outcome: k.outcome, Rules: by.version(k.Index)}, by.Earlier.Find(k.Index))
		r.Quarantine, r.Skipped = append(r.Quarantine, v), append(r.Skipped, k.Action)
	}
}

// keep adds the earlier verdicts that the quarantine lacks, because their
// entries have become holes.
func (r *Result) keep(earlier verdict.List) {
	judged := slices.Clip(r.Quarantine)
	r.Quarantine, r.Skipped = judged, slices.Clip(r.Skipped)
	for _, v := range earlier {
		if v.Index < r.Size && judged.Find(v.Index) == nil {
			r.Quarantine, r.Skipped = append(r.Quarantine, v), append(r.Skipped, Action{Index: v.Index})
		}
	}
	if len(r.Quarantine) > len(judged) {
		r.sort()
	}
}

func (r *Result) sort() {
	slices.SortFunc(r.Quarantine, func(a, b verdict.Verdict) int { return cmp.Compare(a.Index, b.Index) })
	slices.SortFunc(r.Skipped, byIndex)
}
