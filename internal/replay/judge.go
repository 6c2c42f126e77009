package replay

import (
	"cmp"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// A judge turns skips into the ledger while the replay goes on. There can be
// millions, so they are judged on one core, and encoded and written on others.
type judge struct {
	*run
	// base is the result that is added to, whose ledger, repairs and remarks must not change.
	base    Result
	repairs *spill.List
	remarks *spill.List
	// review has only the actions that come after the base's.
	review  *spill.List
	earlier verdict.Finder
	// writer and claims are nil before the first skip.
	writer  *ledgerWriter
	writing relay[judgment]
	claims  *verdict.Judge
	// epoch is that of the claims, as from run.rebuilt.
	epoch  int
	sorted []*stage.Skip
}

// A judgment is a verdict on its way to the ledger. Its slices are reused.
type judgment struct {
	verdict      verdict.Verdict
	change       entry.Change
	signers      []sig.PublicKey
	body, action []byte
}

func (j *judgment) encode() {
	j.body = j.body[:0]
	if j.change.Op != nil {
		j.body = entry.AppendSignatures(j.change.AppendBody(j.body), nil)
	}
	j.action = appendAction(j.action[:0], j.body, j.signers)
}

func newJudge(r *run, base Result) *judge {
	c := &judge{run: r, base: base, repairs: base.repairs, remarks: base.remarks, review: spill.New(r.Scratch), earlier: r.earlier.Finder()}
	c.writing.prepare = (*judgment).encode
	c.writing.do = func(j *judgment) { c.writer.write(&j.verdict, j.action) }
	return c
}

// take judges the skips that each stage made of the next chunk, which may then be reused.
func (c *judge) take(lists [][]stage.Skip, costLimit *stage.CostLimit) {
	c.sorted = c.sorted[:0]
	for _, list := range lists {
		for i := range list {
			if list[i].Notes == nil {
				c.sorted = append(c.sorted, &list[i])
			}
		}
	}
	// A change that is partly skipped is judged before it counts as a repair.
	slices.SortStableFunc(c.sorted, func(a, b *stage.Skip) int { return cmp.Compare(a.Act.Index, b.Act.Index) })
	for _, s := range c.sorted {
		if costLimit.Stopped() {
			break
		}
		switch {
		case s.Remark != nil:
			c.remark(*s.Remark, s.Act)
		case s.Repair:
			c.repair(s.Act)
		default:
			c.try(s)
		}
	}
	clear(c.sorted)
}

// keepForReview takes the registrar's actions in the next chunk.
func (c *judge) keepForReview(actions []*rules.Act) {
	for _, a := range actions {
		c.review.Add(a.Index, appendWhole(nil, stage.NewAction(a)))
	}
}

func (c *judge) remark(why Reasons, a *rules.Act) {
	c.remarks = c.own(c.remarks, c.base.remarks)
	c.remarks.Add(a.Index, appendRemark(nil, why, a))
}

func (c *judge) try(h *stage.Skip) {
	a := h.Act
	if epoch := c.rebuilt(a.Index); c.claims == nil || c.epoch != epoch {
		c.writing.drain()
		c.claims, c.epoch = c.claimsOf(c.ledger(), c.repairs, epoch), epoch
	}
	skip := verdict.Skip{Index: a.Index, ID: a.ID, Op: a.Op, Rules: c.version(a.Index)}
	var forged rules.Fault
	if h.Unruled != nil && !h.Unruled.Clean() {
		skip.Outcome = *h.Unruled
		forged = c.claims.Proves(&skip) // before the change leaves claims of its own
	}
	skip.Outcome = h.Outcome
	j := c.writing.next()
	j.verdict = c.claims.Next(&skip, c.earlier.Find(a.Index))
	if forged != rules.None && j.verdict.Class == verdict.Voided {
		c.remark(Reasons{Forged: forged}, a)
	}
	j.change, j.signers = entry.Change{Context: a.Context, Stamp: a.Stamp, Op: a.Op}, append(j.signers[:0], a.Signers...)
}

// own returns a list that may be added to: this one, or a copy if it is still the base's.
func (c *judge) own(list, base *spill.List) *spill.List {
	if list != base {
		return list
	}
	return copyOf(base, c.Scratch)
}

func copyOf(list *spill.List, scratch string) *spill.List {
	same := spill.New(scratch)
	for _, old := range spill.Merge(list) {
		same.Add(old.Key, old.Record)
	}
	return same
}

func (c *judge) repair(a *rules.Act) {
	c.repairs = c.own(c.repairs, c.base.repairs)
	c.repairs.Add(a.Index, appendWhole(nil, stage.NewAction(a)))
	if c.claims != nil {
		c.lapse(c.claims, a)
	}
}

// ledger is the one being written. It begins as a copy of the base's.
func (c *judge) ledger() *Ledger {
	if c.writer == nil {
		c.writer = c.newLedgerWriter()
		for line := range c.base.Ledger.Lines(0) {
			c.writer.write(&line.Verdict, line.action)
		}
	}
	return c.writer.Ledger
}

// finish gives the result its ledger and other lists.
func (c *judge) finish(into *Result) (err error) {
	c.writing.drain()
	into.review, err = c.base.review.with(c.review, c.Scratch)
	if err != nil {
		return err
	}
	into.repairs, into.remarks = c.repairs, c.remarks
	if c.writer == nil && !c.lostFrom(c.base.Ledger) {
		return cmp.Or(c.repairs.Err(), c.remarks.Err())
	}
	c.ledger()
	return cmp.Or(c.writer.finish(into), c.repairs.Err(), c.remarks.Err())
}
