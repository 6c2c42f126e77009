package replay_test

import (
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// An outcome is all that two replays of one job must agree on.
type outcome struct {
	root      entry.Hash
	changes   uint64
	verdicts  verdict.List
	remarks   map[uint64]replay.Reasons
	review    []uint64
	erasures  []rules.Mark
	documents map[replay.Document]bool
}

// A plainReplay applies one entry after another to the trie with rules.Apply. It
// shares no code with the replay, and has no fast path.
type plainReplay struct {
	outcome
	log     *randomLog
	job     replay.Job
	rulings *rules.Rulings
	earlier map[uint64]*verdict.Verdict
	txn     *state.Txn
	judge   *verdict.Judge
	// told is all that the judge has heard of, in order.
	told []telling
}

// A telling is a change that got a verdict or, if it has none, was applied.
type telling struct {
	act     *rules.Act
	ranked  bool
	op      entry.Op
	verdict *verdict.Verdict
}

// replayPlainly needs job.Earlier if job.Epochs has a recovery.
func replayPlainly(log *randomLog, job replay.Job) outcome {
	ruled := append(slices.Clip(job.Epochs), rules.Epoch{Index: job.Size, Ruling: job.Pending})
	p := &plainReplay{log: log, job: job, rulings: rules.NewRulings(ruled), txn: state.Empty().Begin(), judge: new(verdict.Judge)}
	p.remarks, p.documents = map[uint64]replay.Reasons{}, map[replay.Document]bool{}
	p.earlier = map[uint64]*verdict.Verdict{}
	for _, v := range job.Earlier {
		p.earlier[v.Index] = &v
	}
	epochs := job.Epochs
	for index := range job.Size {
		for ; len(epochs) > 0 && epochs[0].Index == index; epochs = epochs[1:] {
			rules.OpenEpoch(p.txn, epochs[0])
			if epochs[0].IsRecovery() {
				p.forgetUndone()
			}
		}
		p.step(index)
	}
	p.root = p.txn.Root()
	return p.outcome
}

func (p *plainReplay) step(index uint64) {
	b := p.log.at(index)
	if b == nil {
		if v := p.earlier[index]; v != nil {
			p.verdicts = append(p.verdicts, *v)
		}
		return
	}
	_, isSeal := entry.ParseSeal(b)
	_, _, isEpochPart := entry.ParseEpochPart(b)
	if isSeal && p.log.sealsTruly {
		p.log.seal(index, p.txn.Root())
	}
	if isSeal || isEpochPart {
		return
	}
	c, err := entry.ParseChange(b)
	if err == nil && rules.Knows(p.txn.Meta().Version, c.Op.Code()) {
		p.change(index, c)
		return
	}
	if fault := rules.Import(p.txn, index, b); fault != rules.None {
		skip := verdict.Skip{Index: index, ID: verdict.MalformedID(b), Outcome: rules.Outcome{Fault: fault}}
		p.verdicts = append(p.verdicts, p.judge.Next(&skip, p.earlier[index]))
	}
}

func (p *plainReplay) change(index uint64, c *entry.Change) {
	p.changes++
	for _, d := range c.Documents() {
		p.documents[replay.Document{Index: index, Attachment: d}] = true
	}
	holds := func(i int) bool { return !p.log.spoiled[c.Signatures[i].Value] }
	act := rules.NewAct(index, c.ID(), c, holds)
	p.rulings.Discount(act)
	earlier := p.earlier[index]
	if earlier != nil {
		act.Barred, act.Voided = earlier.Skipped, act.Voided || !earlier.Partly()
	}
	why := replay.Reasons{Irregular: rules.Irregular(p.txn, act)}
	if why.Irregular == rules.TakenHandle {
		why.Rival = p.soleRival(act)
	}
	if why.Irregular == rules.PartOfName {
		why.Besides = rules.Besides(p.txn, act)
	}
	why.Voided = why.Irregular != rules.Regular && p.job.Pending.VoidIrregular.Contains(index)
	act.Voided = act.Voided || why.Voided

	stated := rules.Stated(p.txn, act)
	displaced := rules.Displaced(p.txn, act)
	unfounded, isFirst := plainFacts{p.txn}.isUnfounded(c.Op), plainFacts{p.txn}.isFirstReceipt(c.Op)
	why.EndsUnseenList = rules.EndsUnseenList(p.txn, act)
	lacksKeys := rules.LacksUncountedKeys(p.txn, act)
	out := rules.Apply(p.txn, act)
	why.NoteKeys(lacksKeys, &out)
	why.NoteRecordWrite(act, p.txn.Meta(), displaced, &out)
	why.NoteStated(stated, &out)
	why.FalseClaim = why.Stated.Claimed != 0 && unfounded
	if isFirst && out.Effect && !out.Order {
		p.markUnseenCountries(act)
	}
	if earlier != nil || !out.Clean() {
		skip := verdict.Skip{Index: index, ID: act.ID, Op: c.Op}
		var forged rules.Fault
		if out.Fault == rules.Voided && !why.Voided {
			if skip.Outcome = rules.Try(p.txn, rules.NewAct(index, act.ID, c, holds)); !skip.Outcome.Clean() {
				forged = p.judge.Proves(&skip)
			}
		}
		skip.Outcome = out
		v := p.judge.Next(&skip, earlier)
		if v.Class == verdict.Voided {
			why.Forged = forged
		}
		p.verdicts, p.told = append(p.verdicts, v), append(p.told, telling{op: c.Op, verdict: &v})
	}
	if out.Effect {
		p.applied(act, &out, &why)
	}
	if why != (replay.Reasons{}) {
		p.remarks[index] = why
	}
}

func (p *plainReplay) applied(act *rules.Act, out *rules.Outcome, why *replay.Reasons) {
	why.Stolen = len(act.Discounted) > 0
	switch op := act.Op.(type) {
	case *entry.RecordOp:
		return
	case *entry.Transfer:
		why.Expires = op.Expires != 0
	case *entry.Erase:
		p.erasures = append(p.erasures, rules.Erasure(op, out.Order))
	}
	if parties := act.Op.Parties(); act.Op.Code() == entry.CodeEnrol || len(parties) > 0 && parties[0] == entry.Pool && !out.Order {
		p.review = append(p.review, act.Index)
	}
	applied := telling{op: act.Op, act: act, ranked: p.txn.Meta().Version >= 3}
	applied.lapse(p.judge)
	p.told = append(p.told, applied)
}

func (t telling) lapse(j *verdict.Judge) {
	j.Lapse(t.op)
	if t.ranked {
		j.Replace(t.act)
	}
}

// soleRival is the one other holder that has the handle which act gives, or zero.
func (p *plainReplay) soleRival(act *rules.Act) entry.HolderID {
	self, fields := act.ID, entry.Fields(nil)
	switch op := act.Op.(type) {
	case *entry.Enrol:
		fields = op.Fields
	case *entry.SetFields:
		self, fields = op.Holder, op.Fields
	}
	var rivals []entry.HolderID
	for id, holder := range p.txn.Holders() {
		if id != self && strings.EqualFold(holder.Handle(), fields.Map()[entry.FieldHandle]) {
			rivals = append(rivals, id)
		}
	}
	if len(rivals) != 1 {
		return entry.HolderID{}
	}
	return rivals[0]
}

// forgetUndone tells a new judge everything but what the earlier quarantine skipped,
// since nobody can rely on what a recovery has undone.
func (p *plainReplay) forgetUndone() {
	p.judge = new(verdict.Judge)
	for _, t := range p.told {
		if t.verdict == nil {
			t.lapse(p.judge)
			continue
		}
		v := *t.verdict
		if undone := p.earlier[v.Index]; undone != nil {
			if v.Skipped = skippedOnlyBy(t, undone); len(v.Skipped) == 0 {
				continue
			}
		}
		p.judge.Claim(t.op, &v)
	}
}

func skippedOnlyBy(t telling, undone *verdict.Verdict) (rest []number.Range) {
	if !undone.Partly() {
		return nil
	}
	skipped := t.verdict.Skipped
	if whole, _ := entry.Addresses(t.op); !t.verdict.Partly() {
		skipped = []number.Range{whole}
	}
	for _, r := range skipped {
		rest = append(rest, r.Without(undone.Skipped)...)
	}
	return rest
}
