package replay

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/replay/claims"
	"meridian.example/cadastre/internal/replay/holdings"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// Result is the outcome of a replay. It depends only on the log, its Gaps and the epochs.
type Result struct {
	Size  uint64
	State *state.State
	// Origin is the base that it goes back to, or zero if it goes back to entry 0. Before that base it has read no entry. So it has
	// nothing there to Review, and no remark that a change Expires, Swells, LacksKeys, was Forged or Displaced another.
	Origin trust.BaseID
	// Gaps are the entries that it went without, with those of the result that it went on from.
	Gaps Gaps
	// Ledger is the verdicts. Quarantine is a copy of them, or nil if there are
	// more than verdict.MaxListed.
	Ledger     *Ledger
	Quarantine verdict.List
	// Changes counts the well-formed changes, applied or not.
	Changes uint64
	holdings.Tally
	// FalseSeals are those that this run's CheckSeals found. They are not saved.
	FalseSeals FalseSeals
	// Sealed has the start of each of this run's SealsOnTheWay that it got to. It is not saved.
	Sealed []CheckedSeals

	// bad is every bad signature from the Origin on, unless forgot is set.
	bad    []BadSignature
	forgot bool
	// repairs has the action of each applied change that may have made a claim lapse.
	repairs *spill.List
	// remarks has each Remark.
	remarks *spill.List
	// counts is nil if workers had a part in it, or it was saved by a release up to 0.15.0. No base can be made of it then.
	counts *holderCounts
	// bulky is nil, or has every bucket of State with a record that is rules.IsBulky. It is not saved.
	bulky buckets
	// weighed says that no such record has been written since the state of the result that this one went on from.
	weighed bool
	// exposed is for ExposedClaim. It is not saved, since the audit that saves a result lists all its false claims.
	exposed claims.Exposure
	// review is as in Review.
	review reviewList
	// outdated is as in Outdated, and judgedAlike as in ForVerdicts.
	outdated, judgedAlike bool
	// digest is as in run.digest.
	digest entry.Hash
	// given is the root of the earlier quarantine that digest covers. It is not saved.
	given entry.Hash
	// cost is what WithoutRuling counted, and judgingCost the part before it built the state.
	cost, judgingCost Cost
	// count is nil unless WithoutRuling gave the result. With it, judgingCost is saved.
	count *count
	// trieRoom is that of the tails that State has had. It is not saved.
	trieRoom trieRoom
	// sharing says where the bulk of a large State lies.
	sharing sharing
	// fork is as in TakeFork, and rulingStart as in TakeRulingStart. Only such a one has scans. They are not saved.
	fork        *Fork
	rulingStart *Result
	scans       *keptScans
}

// Outdated reports whether r was saved under another Logic. Any of it may be wrong, so no replay builds on r.
func (r *Result) Outdated() bool { return r.outdated }

// ForVerdicts returns r for a replay that is neither saved nor asked what to review.
// That may go on from an outdated result, if its Logic judged every change as this one does.
func (r *Result) ForVerdicts() *Result {
	same := *r
	same.outdated = r.outdated && !r.judgedAlike
	return &same
}

// maxBad is the most bad signatures that a result remembers.
const maxBad = 1 << 22

// knowsBad reports whether r lists every bad signature of the entries that it saw.
func (r *Result) knowsBad() bool { return !r.forgot && !r.outdated }

func (r *Result) noteBad(bad []BadSignature) {
	r.forgot = r.forgot || len(r.bad)+len(bad) > maxBad
	if r.forgot {
		r.bad = nil
	} else {
		r.bad = append(r.bad, bad...)
	}
}
