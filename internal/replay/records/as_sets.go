package records

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// The stage.SetShard keeps the AS sets in a trie of their own, and has no short way for them. What
// expires is pruned when the rules next write there, and before a seal or a state shows it. No stage.Cost is
// counted, since a change adds only rows of its own size, and each row is removed once.

// writeSet is write for a set change.
func (s *Shard) writeSet(op *entry.RecordOp) {
	a, up := &s.act, &s.upper
	a.ID = identify(a) // a tuple has none, and a list is filed under it
	held := s.plan.Settle(a, s.earlier)
	if s.plan.OnlyAuthority && rules.IsJudgedByNumber(up, a, op) {
		return
	}
	up.near = up.titles.Find(op.Addresses, up.near[:0])
	var why stage.Reasons
	if voids := s.plan.VoidsIrregular(a.Index); voids || !s.plan.IgnoreIrregular {
		why.Irregular = rules.IrregularSet(up, up, s.sets, a)
		why.Voided = voids && why.Irregular != rules.Regular
	}
	out := rules.Outcome{Fault: rules.Voided}
	if !why.Voided {
		why.EndsUnseenList = !s.plan.IgnoreIrregular && rules.EndsUnseenListIn(up, s.sets, a)
		out = rules.WriteSet(up, s.sets, a)
		why.Stolen = out.Effect && len(a.Discounted) > 0
	}
	if held || !out.Clean() || why != (stage.Reasons{}) {
		s.report(held, out, why, func(unruled *rules.Act) rules.Outcome { return rules.TrySet(up, s.sets, unruled) })
	}
}

// followInSets takes an effect that is stage.Moved or stage.ImportedList.
func (s *Shard) followInSets(e *stage.Effect) {
	switch {
	case s.number != stage.SetShard:
	case e.Kind == stage.ImportedList:
		s.pruneSets(uint64(e.Holder) * stage.ChunkSize)
		rules.ImportSet(s.sets, stage.ReadImportedList(e.Bytes), e.Index)
	case e.Numbers.Family == number.ASN:
		rules.DropSets(s.sets, []number.Range{e.Numbers}, e.Index)
	}
}

func (s *Shard) pruneSets(index uint64) { rules.PruneSets(s.sets, index) }

// writeSets ends a batch for the AS sets.
func (z *sealer) writeSets() {
	if sets := z.shard.sets; z.shard.number == stage.SetShard && sets.Root() != z.sets.Root() {
		was := z.sets
		z.sets = sets.Commit()
		state.WriteDifference(was, z.sets, z.To)
	}
}
