package replay

import (
	"cmp"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/spill"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// A hearing is an entry that did not apply cleanly, or else a repair or a remark.
// Its act has no Op if it is not a change.
type hearing struct {
	act     *rules.Act
	outcome rules.Outcome
	// unruled is the outcome that a voided change would otherwise have had.
	unruled *rules.Outcome
	// repair is set for an applied change that may have ended a claim.
	repair bool
	// remark is set for a change that gets one.
	remark *Reasons
}

// A docket collects one goroutine's hearings on a chunk.
type docket []hearing

// take returns a copy, so that the docket grows only once.
func (d *docket) take() []hearing {
	all := slices.Clone(*d)
	clear(*d)
	*d = (*d)[:0]
	return all
}

// A court turns hearings into the ledger while the replay goes on. There can be
// millions, so they are judged on one core, and encoded and written on others.
type court struct {
	*run
	// base is the result that is added to, whose ledger, repairs and remarks must not change.
	base    Result
	repairs *spill.Tape
	remarks *spill.Tape
	earlier verdict.Finder
	// scribe and judge are nil before the first skip.
	scribe  *scribe
	writing stage[judgment]
	judge   *verdict.Judge
	// epoch is the judge's, as from run.rebuilt.
	epoch int
	heard []*hearing
}

// A judgment is a verdict on its way to the ledger. Its slices are reused.
type judgment struct {
	verdict      verdict.Verdict
	change       entry.Change
	signers      []sig.PublicKey
	body, action []byte
}

func (j *judgment) encode() {
	if j.body = j.body[:0]; j.change.Op != nil {
		j.body = entry.AppendSignatures(j.change.AppendBody(j.body), nil)
	}
	j.action = appendAction(j.action[:0], j.body, j.signers)
}

func newCourt(r *run, base Result) *court {
	c := &court{run: r, base: base, repairs: base.repairs, remarks: base.remarks, earlier: r.earlier.Finder()}
	c.writing.prepare = (*judgment).encode
	c.writing.do = func(j *judgment) { c.scribe.write(&j.verdict, j.action) }
	return c
}

// hear takes the hearings of the next chunk, which may then be reused, and counts them.
func (c *court) hear(from *chunk) int {
	c.heard = c.heard[:0]
	gather := func(some *[]hearing) {
		for i := range *some {
			c.heard = append(c.heard, &(*some)[i])
		}
		*some = nil
	}
	gather(&from.hearings)
	for i := range from.lanes {
		gather(&from.lanes[i].hearings)
	}
	// A change that is partly skipped is judged before it counts as a repair.
	slices.SortStableFunc(c.heard, func(a, b *hearing) int { return cmp.Compare(a.act.Index, b.act.Index) })
	for _, h := range c.heard {
		switch {
		case h.remark != nil:
			c.remark(*h.remark, h.act)
		case h.repair:
			c.repair(h.act)
		default:
			c.try(h)
		}
	}
	clear(c.heard)
	return len(c.heard)
}

func (c *court) remark(why Reasons, a *rules.Act) {
	c.remarks = c.own(c.remarks, c.base.remarks)
	c.remarks.Add(a.Index, appendRemark(nil, why, a))
}

func (c *court) try(h *hearing) {
	a := h.act
	if epoch := c.rebuilt(a.Index); c.judge == nil || c.epoch != epoch {
		c.writing.drain()
		c.judge, c.epoch = c.claimsOf(c.ledger(), c.repairs, epoch), epoch
	}
	skip := verdict.Skip{Index: a.Index, ID: a.ID, Op: a.Op, Rules: c.version(a.Index)}
	var forged rules.Fault
	if h.unruled != nil && !h.unruled.Clean() {
		skip.Outcome = *h.unruled
		forged = c.judge.Proves(&skip) // before the change leaves claims of its own
	}
	skip.Outcome = h.outcome
	j := c.writing.next()
	j.verdict = c.judge.Next(&skip, c.earlier.Find(a.Index))
	if forged != rules.None && j.verdict.Class == verdict.Voided {
		c.remark(Reasons{Forged: forged}, a)
	}
	j.change, j.signers = entry.Change{Context: a.Context, Stamp: a.Stamp, Op: a.Op}, append(j.signers[:0], a.Signers...)
}

// own returns a tape that may be added to: this one, or a copy if it is still the base's.
func (c *court) own(tape, base *spill.Tape) *spill.Tape {
	if tape != base {
		return tape
	}
	tape = spill.New(c.Scratch)
	for _, old := range spill.Merge(base) {
		tape.Add(old.Key, old.Record)
	}
	return tape
}

func (c *court) repair(a *rules.Act) {
	c.repairs = c.own(c.repairs, c.base.repairs)
	if c.repairs.Add(a.Index, newAction(a).append(nil)); c.judge != nil {
		c.judge.Lapse(a.Op)
	}
}

// ledger is the one being written. It begins as a copy of the base's.
func (c *court) ledger() *Ledger {
	if c.scribe == nil {
		c.scribe = c.newScribe()
		for line := range c.base.Ledger.Lines(0) {
			c.scribe.write(&line.Verdict, line.action)
		}
	}
	return c.scribe.Ledger
}

// finish gives the result its ledger, repairs and remarks, once writing is drained.
func (c *court) finish(into *Result) error {
	into.repairs, into.remarks = c.repairs, c.remarks
	if c.scribe == nil && !c.lostFrom(c.base.Ledger) {
		return cmp.Or(c.repairs.Err(), c.remarks.Err())
	}
	c.ledger()
	return cmp.Or(c.scribe.finish(into), c.repairs.Err(), c.remarks.Err())
}
