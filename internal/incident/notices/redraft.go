package notices

import (
	"cmp"
	"context"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// An offer is a change that is drafted again.
type offer struct {
	// standingPages has the texts of those of its pages that did not fall.
	standingPages []string
	form          notice.Form
}

// redraft returns, by index, the innocent changes whose drafts can stand. Each
// is tried on the recovered state with the drafts before it, since one may need another.
func (r *Recovery) redraft(ctx context.Context, t *tally, innocence *Innocence) (map[uint64]offer, error) {
	var indexes []uint64
	for _, n := range t.holders {
		for _, list := range n.byKind {
			indexes = append(indexes, list...)
		}
	}
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	ended, err := r.endedLongAgo(ctx, indexes, innocence)
	if err != nil {
		return nil, err
	}
	indexes = slices.DeleteFunc(indexes, func(index uint64) bool { return ended[index] })
	held := &withheld{wholes: map[entry.Name]bool{}, wiped: map[entry.Name]uint64{}}
	first, err := r.tryAll(ctx, indexes, innocence, held)
	last := first
	// A draft that is withheld can strand others. Each pass reads every change, so a long chain of them is not followed to its end.
	const mostPasses = 8
	for pass := 1; err == nil && pass < mostPasses && held.add(r.state, first.transfers, last); pass++ {
		last, err = r.tryAll(ctx, indexes, innocence, held)
	}
	for _, n := range t.holders {
		for i, set := range n.paged {
			if last.sets.replaced[set.Name] { // that draft completes it
				n.paged[i].Lacks = nil
			}
		}
	}
	return last.offers, err
}

// A pass tries the drafts of the fallen changes in turn.
type pass struct {
	*Recovery
	// at is the recovered state after the drafts so far.
	at     *state.State
	offers map[uint64]offer
	sets   *setOffers
	// wholes has each record's changes that are drafted for more numbers than fell.
	wholes    map[entry.Name][]logged
	transfers []draftedTransfer
	// sold has the numbers that each holder gives away in those.
	sold map[entry.HolderID]*spans.Map[bool]
	// held is what the earlier passes withheld, and overtaken the records whose whole drafts this one has withdrawn.
	held      *withheld
	overtaken []entry.Name
	// written are the holdings' records that have a draft, and wiped has the last draft that then wipes each.
	written map[entry.Name]bool
	wiped   map[entry.Name]uint64
}

func (r *Recovery) tryAll(ctx context.Context, indexes []uint64, innocence *Innocence, held *withheld) (*pass, error) {
	p := &pass{Recovery: r, at: r.state, offers: map[uint64]offer{}, sets: newSetOffers(r), held: held}
	p.written, p.wiped = map[entry.Name]bool{}, map[entry.Name]uint64{}
	p.wholes, p.sold = map[entry.Name][]logged{}, map[entry.HolderID]*spans.Map[bool]{}
	err := r.eachChange(ctx, indexes, func(index uint64, change *entry.Change) {
		v := r.verdicts.Find(index)
		p.sets.notePage(index, change)
		edit, isSet := notice.SetEditOf(r.Verified, change, v)
		isInnocent := func() bool { return innocence.Covers(index, v.Class, change.Op, change.Parties(), signers.Of(change)) }
		if !isSet && p.sets.mayBeEndedBy(change) && isInnocent() {
			p.sets.endWith(p.offers, change.Op.(*entry.RecordOp))
		}
		switch {
		case len(notice.Redraft(r.Verified, change, v)) == 0 && !isSet:
		case !isInnocent() || held.overtakes(index, change.Op):
		case !isSet:
			p.add(change, v)
		case !wasSoldAfter(r.state, index, change.Op):
			p.at = cmp.Or(p.sets.add(ctx, p.offers, p.at, index, change, edit), p.at)
		}
		p.noteTransfer(change, v)
	})
	p.overtaken = withdrawOvertaken(r.state, p.offers, p.wholes)
	return p, err
}

// add offers a change again if its drafts can stand.
func (p *pass) add(change *entry.Change, v *verdict.Verdict) {
	next := try(p.at, change, v.Index, notice.Redraft(p.Verified, change, v))
	if next == nil {
		return
	}
	var form notice.Form
	if op, isRecord := change.Op.(*entry.RecordOp); isRecord {
		var fits bool
		if form, fits = p.formOf(change, op, v); !fits {
			return
		}
		p.noteWipe(op, v)
		if form.Whole {
			p.wholes[op.Name] = append(p.wholes[op.Name], logged{v.Index, change.Stamp})
		}
	}
	p.offers[v.Index], p.at = offer{form: form}, next
}

// try returns the state after the drafts, if the parties' present contacts could have
// them applied. It uses the original's stamp, so that none overwrites a later change that stands.
func try(s *state.State, original *entry.Change, index uint64, drafts []*entry.Change) *state.State {
	keys := ContactsOf(s, original.Parties())
	txn := s.Begin()
	for _, draft := range drafts {
		act := &rules.Act{Index: index, ID: original.ID(), Context: draft.Context, Stamp: original.Stamp, Op: draft.Op, Signers: keys}
		outcome := rules.Apply(txn, act)
		if !outcome.Clean() {
			return nil
		}
	}
	return txn.Commit()
}
