package ruling

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// clearances stands in for the remarks of a replay without the ruling, if that is given up. It says which changes may
// have been irregular there, beyond those that replay.Doubts lists since their numbers or their record may differ.
type clearances struct {
	// authority has the verdicts on that without the ruling, or is nil.
	authority *verdict.Finder
	// holders says how each may differ without the ruling, and buckets has the covering prefixes whose records may.
	holders *spill.Map[entry.HolderID, difference]
	buckets *spill.Map[number.Range, bool]
	handles bool
}

type difference uint8

const (
	// inHolder is for its contacts, thresholds or fields, and inSize for a fallen edit that took up room.
	inHolder difference = 1 << iota
	inSize
	inHoldings
)

func newClearances(authority *replay.Ledger, scratch string) *clearances {
	c := &clearances{holders: spill.NewMap[entry.HolderID, difference](scratch), buckets: spill.NewMap[number.Range, bool](scratch)}
	if authority != nil {
		c.authority = new(authority.Finder())
	}
	return c
}

// next takes each change in turn, with its verdict under the ruling and what replay.Doubts said
// of it. It reports whether the ruling may have made the change regular.
func (c *clearances) next(index uint64, op entry.Op, fell *verdict.Verdict, untried bool) bool {
	mayBeCleared := c.bearsOn(op)
	var without *verdict.Verdict
	if c.authority != nil {
		without = c.authority.Find(index)
	}
	failsInBoth := fell != nil && !fell.Partly() && without != nil && !without.Partly()
	if (untried || fell != nil || without != nil) && !failsInBoth {
		c.differs(op, fell != nil)
	}
	return mayBeCleared
}

func (c *clearances) bearsOn(op entry.Op) bool {
	var own difference
	if parties := op.Parties(); len(parties) > 0 {
		own = c.holders.Get(parties[0])
	}
	if rules.MayNeedApproval(op) && (own|c.holders.Get(entry.Pool))&inHolder != 0 || rules.MayBeUnderDemand(op) && own&inHolder != 0 {
		return true
	}
	switch op := op.(type) {
	case *entry.Enrol:
		return c.handles
	case *entry.SetFields:
		return own&inSize != 0 || own != 0 && rules.MayNeedApproval(op) || c.handles && rules.NeedsApproval(op)
	case *entry.RecordOp:
		return own != 0 && rules.MayNeedApproval(op) || op.Action != entry.CodeEditRecord && c.buckets.Get(rules.CoveringPrefix(op.Name.Range))
	}
	return false
}

func (c *clearances) differs(op entry.Op, fell bool) {
	how := inHolder
	switch op := op.(type) {
	case *entry.Enrol, *entry.SetFields:
		if c.handles = c.handles || rules.NeedsApproval(op); fell {
			how |= inSize
		}
	case *entry.Transfer:
		how = inHoldings
	case *entry.RecordOp:
		c.buckets.Set(rules.CoveringPrefix(op.Name.Range), true)
		if how = inHoldings; op.Name.Kind != entry.KindHolding {
			return
		}
	case *entry.AddNumbers, *entry.AddEvidence, *entry.Withdraw, *entry.Erase:
		return
	}
	for _, id := range op.Parties() {
		c.holders.Set(id, c.holders.Get(id)|how)
	}
}
