package records

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// writeTuple has the rules apply the change that t stands for. r is its record, or the place for one.
func (s *Shard) writeTuple(t *stage.Tuple, index uint64, r *record, fields entry.Fields) {
	op, w := &s.op, s.upper.editors.word(t.Word)
	op.Action, op.Holder, op.Name.Kind, op.Fields = t.Action, entry.HolderID(w[:]), t.Kind, fields
	t.Shape.Restore(t.Name, &op.Name.Range)
	t.Shape.Restore(t.Name, &op.Addresses)
	s.keys = s.chunk.AppendSigners(s.keys[:0], index, w[len(op.Holder):])
	// No ruling voids a tuple, so its ID can wait until it is skipped.
	s.act = rules.Act{Index: index, Context: s.chunk.Context, Stamp: entry.Stamp{Seen: index - uint64(t.Age), Seq: t.Seq}, Op: op, Signers: s.keys}
	s.upper.signer = s.upper.editors.numbered(t.Word)
	s.write(op, r, key{t.Name, tagOf(t.Shape, t.Kind)})
	s.upper.signer = nil
}

// writeWhole has the rules apply the next of the entries that no tuple stands for.
func (s *Shard) writeWhole(index uint64) {
	var e stage.Entry
	if s.whole = s.whole.Cut(&e); !e.IsChange {
		s.gatherImported(index, e.Bytes)
		return
	}
	s.addImported()
	s.lastChange = index
	if _, err := s.decoder.Decode(e.Bytes, &s.change); err != nil {
		panic("records: the scan passed on a change that does not parse: " + err.Error())
	}
	op := s.change.Op.(*entry.RecordOp)
	s.keys = s.chunk.AppendSigners(s.keys[:0], index, e.Keys)
	s.act = rules.Act{Index: index, ID: e.ID, Context: s.change.Context, Stamp: s.change.Stamp, Op: op, Signers: s.keys}
	r, k := s.find(&op.Name)
	s.write(op, r, k)
}

func (s *Shard) write(op *entry.RecordOp, r *record, k key) {
	if s.plan.CostLimit.Stopped() {
		return
	}
	if op.Name.Range.Family == number.ASN && rules.IsSetChange(&s.upper.meta, op) {
		s.writeSet(op)
		return
	}
	a := &s.act
	held := s.plan.Settle(a, s.earlier)
	var was rules.Record
	byNumber := rules.IsJudgedByNumber(&s.upper, a, op)
	if byNumber && s.plan.OnlyAuthority {
		return
	}
	counts := byNumber && s.plan.CostLimit.Counts(a.Index)
	if byNumber { // junk may name every holding
		at := &op.Addresses
		if counts || r.size > 0 && s.upper.meta.ReadsWholeRecord() {
			at = &op.Name.Range
		}
		was = s.read(&op.Name, at, r)
		if counts && !s.plan.CostLimit.Allows(s.mostAdded(op, was)) {
			return
		}
	}
	is, out := s.editor.Write(&s.upper, a, op, was)
	s.outcome = out // so that out stays off the heap
	if counts {
		s.plan.CostLimit.Spend(s.costOf(&op.Name, r, is, &s.outcome))
	}
	var why stage.Reasons
	write := rules.RecordWrite{Act: a, Op: op, Was: was, Is: is, Outcome: &s.outcome, Meta: &s.upper.meta, Keys: &s.upper}
	if rules.MayBeIrregular(op, is) && (!s.plan.IgnoreIrregular || s.plan.VoidsIrregular(a.Index)) {
		why.Irregular = write.Irregular(s.crowd(&op.Name))
		if why.Irregular == rules.PartOfName {
			why.Besides = write.Besides()
		}
		why.Voided = why.Irregular != rules.Regular && s.plan.VoidsIrregular(a.Index)
	}
	if why.Voided {
		out = rules.Outcome{Fault: rules.Voided}
	}
	if out.Effect {
		why.Stolen = len(a.Discounted) > 0
		if !s.plan.IgnoreIrregular {
			why.NoteKeys(write.LacksUncountedKeys(), &s.outcome)
			why.NoteStated(write.Stated(), &s.outcome)
			why.NoteRecordWrite(a, write.Meta, write.Displaced(), &s.outcome)
		}
		if s.plan.TakesNotes() {
			s.notes = s.notes.AddWrite(&s.upper.meta, a, op, &s.outcome)
		}
		if r.tag == 0 {
			s.claim(r, k, &op.Name)
		}
		s.store(r, is)
		if out.Order {
			rules.DropOrderedSets(s.sets, a, &s.outcome)
		}
	} else if r.tag == 0 {
		r.title = 0 // the place is still anyone's
	}
	if held || !out.Clean() || why != (stage.Reasons{}) {
		s.report(held, out, why, func(unruled *rules.Act) rules.Outcome { return s.tryUnruled(unruled, op, r) })
	}
}

// report gives the judge the change in hand. held is what Plan.Settle said, and try is asked only about a change that a ruling names.
func (s *Shard) report(held bool, out rules.Outcome, why stage.Reasons, try func(unruled *rules.Act) rules.Outcome) {
	kept := s.act
	kept.ID, kept.Op, kept.Signers = identify(&s.act), stage.Detach(s.act.Op), slices.Clone(s.keys)
	if held || !out.Clean() {
		skip := stage.Skip{Act: &kept, Outcome: out}
		if out.Fault == rules.Voided && !why.Voided {
			skip.Unruled = new(try(stage.Unruled(&kept)))
		}
		s.skips = append(s.skips, skip)
	}
	if why != (stage.Reasons{}) {
		s.skips = append(s.skips, stage.Skip{Act: &kept, Remark: new(why)})
	}
}

// read returns r's value at some addresses, and lets the rules see the titles there.
func (s *Shard) read(name *entry.Name, addresses *number.Range, r *record) rules.Record {
	value := s.reader.current(r, s.packedOf(r), name, addresses)
	s.upper.near = append(s.upper.near[:0], s.reader.near...)
	return value
}

// tryUnruled gives the outcome of a voided change, as far as stage.MostTried allows.
func (s *Shard) tryUnruled(a *rules.Act, op *entry.RecordOp, r *record) rules.Outcome {
	if s.upper.titles.Exceeds(op.Addresses, stage.MostTried) {
		a.Barred, s.upper.near = []number.Range{op.Addresses}, s.upper.near[:0]
		return s.editor.Try(&s.upper, a, op, nil)
	}
	out := s.editor.Try(&s.upper, a, op, s.read(&op.Name, &op.Addresses, r))
	if r.tag == 0 {
		r.title = 0 // the place is still anyone's
	}
	return out
}

// identify computes a change's ID again. So few need it that this is cheaper than passing it along.
func identify(a *rules.Act) entry.ID {
	var stack [256]byte
	return entry.BodyID((&entry.Change{Context: a.Context, Stamp: a.Stamp, Op: a.Op}).AppendBody(stack[:0]))
}
