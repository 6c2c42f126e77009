package holdings

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// An applier applies changes to a state, on one goroutine.
type applier struct {
	plan  *stage.Plan
	state State
	// view is the state, if that is what it is.
	view    *view
	earlier verdict.Finder
	// borrowed, ops and moved are memory for the routine in hand.
	borrowed rules.Act
	ops      stage.Ops
	moved    stage.Effect
	// warmed only keeps the compiler from dropping the reads that warm the cache.
	warmed uint32
}

// A result is what applying a change gave, unless it was a routine that succeeded quickly.
type result struct {
	ref
	act *rules.Act
	// skip is nil if it applied cleanly.
	skip    *stage.Skip
	why     stage.Reasons
	renamed *renaming
	notes   stage.Notes
	// applied and order are as in its outcome.
	applied, order bool
}

// apply has the rules apply a change.
func (ap *applier) apply(at ref, a *rules.Act) result {
	if ap.plan.CostLimit.Stopped() {
		return result{ref: at, act: a}
	}
	signers := a.Signers
	held := ap.plan.Settle(a, ap.earlier)
	country := ap.formerCountry(a)
	why, out := ap.judge(a)
	if len(a.Discounted) > 0 {
		a.Signers = signers
	}
	r := result{ref: at, act: a, why: why, applied: out.Effect, order: out.Order}
	if held || !out.Clean() {
		r.skip = &stage.Skip{Act: a, Outcome: out}
		if out.Fault == rules.Voided && !why.Voided {
			r.skip.Unruled = new(ap.tryUnruled(stage.Unruled(a)))
		}
	}
	if out.Effect {
		applied(ap.plan, &r.why, a)
		r.notes = ap.notesOn(a, &out, country)
	}
	if v := ap.view; v != nil {
		r.renamed, v.renamed = v.renamed, nil
	}
	return r
}

// judge applies a change that is settled, and counts its cost.
func (ap *applier) judge(a *rules.Act) (why stage.Reasons, out rules.Outcome) {
	if r, byNumber := entry.Addresses(a.Op); byNumber && ap.plan.OnlyAuthority {
		return why, ap.tryAuthority(*a, r)
	}
	if op, ok := a.Op.(*entry.SetFields); ok && ap.plan.OnlyAuthority {
		// Each edit copies the holder's fields, and no authority depends on them.
		if h, _ := ap.state.Holder(op.Holder); len(h.Fields) > rules.MaxTable {
			return why, rules.Try(withoutFields{ap.state}, a)
		}
	}
	why = examine(ap.plan, ap.state, a)
	if ap.plan.IgnoreIrregular {
		out = ap.state.Apply(a)
	} else {
		stated, displaced := rules.Stated(ap.state, a), rules.Displaced(ap.state, a)
		why.EndsUnseenList = rules.EndsUnseenList(ap.state, a)
		mayTake, lacksKeys := rules.MayTakeCustody(ap.state, a), !a.Voided && rules.LacksUncountedKeys(ap.state, a)
		out = ap.state.Apply(a)
		why.NoteKeys(lacksKeys, &out)
		why.NoteCustody(mayTake, &out)
		why.NoteStated(stated, &out)
		why.NoteRecordWrite(a, ap.state.Meta(), displaced, &out)
	}
	if ap.plan.CostLimit.Counts(a.Index) && !ap.plan.OnlyAuthority {
		ap.plan.CostLimit.Spend(ap.view.costOf(a, out))
	}
	return why, out
}

// longestUsualEffect is in bytes.
const longestUsualEffect = 45

// tryUnruled gives the outcome of a voided change, as far as stage.MostTried allows.
func (ap *applier) tryUnruled(a *rules.Act) rules.Outcome {
	r, byNumber := entry.Addresses(a.Op)
	if !byNumber || !ap.state.HoldingsExceed(r, stage.MostTried) {
		return rules.Try(ap.state, a)
	}
	return ap.tryAuthority(*a, r)
}

// tryAuthority gives the outcome of a change to the numbers r, if it is judged at none of them.
func (ap *applier) tryAuthority(a rules.Act, r number.Range) rules.Outcome {
	a.Barred = []number.Range{r}
	return rules.Try(withoutHoldings{ap.state}, &a)
}

// withoutHoldings is a state for a change that is judged at no number.
type withoutHoldings struct{ rules.Reader }

func (withoutHoldings) Holdings(_ number.Range, dst []rules.Holding) []rules.Holding { return dst }

// withoutFields is a state for an edit of a holder that no earlier edit of the same field supersedes.
type withoutFields struct{ rules.Reader }

func (r withoutFields) Holder(id entry.HolderID) (rules.Holder, bool) {
	h, exists := r.Reader.Holder(id)
	h.Fields = nil
	return h, exists
}

// quickAlone is quickContact or quickTransfer, for a view of all the tables.
func (ap *applier) quickAlone(c *stage.Chunk, r *stage.Routine) bool {
	if r.Code != entry.CodeTransfer {
		return ap.quickContact(c, r)
	}
	seller, buyer := ap.view.consentToRoutine(c, r, 0), ap.view.consentToRoutine(c, r, 1)
	return ap.quickTransfer(c, r, &seller, &buyer)
}

// groupSize is how many tasks fetch their memory at once.
const groupSize = 32

// reserve makes room for what the tasks will give, and returns that for their effects.
// Growing by appends would touch five times the memory.
func (p *part) reserve() stage.Effects {
	applied := len(p.tasks) - int(p.asked)
	p.consents = slices.Grow(p.consents, int(p.asked))
	p.ends = slices.Grow(p.ends, applied)
	return slices.Grow(p.effects, longestUsualEffect*applied)
}

// doHolders does a holder shard's part.
func (ap *applier) doHolders(w *Work, s *holderShard, p *part) {
	v := ap.view
	v.effects = p.reserve()
	for group := range slices.Chunk(p.tasks, groupSize) {
		ap.warmed += w.warm(group) + s.warm(group)
		for i := range group {
			t := &group[i]
			r, party := w.routine(t.ref), int(t.party)-1
			switch {
			case party >= 0 && r != nil:
				p.consents = append(p.consents, v.consentToRoutine(w.chunk, r, party))
			case party >= 0:
				a := w.act(t.ref)
				p.consents = append(p.consents, v.consentTo(a, partyOf(a.Op, party)))
			default:
				if r == nil || !ap.quickContact(w.chunk, r) {
					p.results = append(p.results, ap.apply(t.ref, w.act(t.ref)))
				}
				p.ends = append(p.ends, int32(len(v.effects)))
			}
		}
	}
	p.effects, v.effects = v.effects, nil
}

// doFamily does a family's part, once every holder shard has done its own.
func (ap *applier) doFamily(w *Work, held *spans.Map[holding], p *part) {
	v := ap.view
	v.effects = p.reserve()
	for group := range slices.Chunk(p.tasks, groupSize) {
		ap.warmed += w.warm(group) + w.warmHoldings(held, group)
		for i := range group {
			t := &group[i]
			if r := w.routine(t.ref); r == nil || !ap.quickTransfer(w.chunk, r, w.consentFor(t, 0), w.consentFor(t, 1)) {
				p.results = append(p.results, ap.applyByConsent(w, t))
			}
			p.ends = append(p.ends, int32(len(v.effects)))
		}
	}
	p.effects, v.effects = v.effects, nil
}

// consentFor returns the consent of the nth party to a family's task, which is not the pool.
func (w *Work) consentFor(t *task, n int) *consent {
	return &w.parts[t.shards[n]].consents[t.places[n]]
}

// applyByConsent is apply for a family's task.
func (ap *applier) applyByConsent(w *Work, t *task) result {
	a, in := w.act(t.ref), &ap.view.standIns
	*in = standIns{signers: a.Signers, role: roleFor(a.Op)}
	for n, shard := range t.shards {
		if shard != poolShard {
			in.parties[in.count] = partyOf(a.Op, n)
			in.consents[in.count] = w.consentFor(t, n)
			in.count++
		}
	}
	return ap.apply(t.ref, a)
}
