package notices

import (
	"context"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/signers"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// redraft returns, by index, the drafts of the innocent changes that can stand. Each
// is tried on the recovered state with the drafts before it, since one may need another.
func (r *Recovery) redraft(ctx context.Context, t *tally) (map[uint64][]*entry.Change, error) {
	var indexes []uint64
	for _, n := range t.holders {
		for _, list := range n.byKind {
			indexes = append(indexes, list...)
		}
	}
	slices.Sort(indexes)
	innocence := &Innocence{State: r.state, Forgers: t.forgers}
	for _, record := range r.Chain.Records(1) {
		innocence.Rulings = append(innocence.Rulings, record.Ruling)
	}
	drafted := map[uint64][]*entry.Change{}
	at := r.state
	err := r.eachChange(ctx, slices.Compact(indexes), func(index uint64, change *entry.Change) {
		v := r.verdicts.Find(index)
		drafts := notice.Redraft(r.Verified, change, v)
		if len(drafts) == 0 || !innocence.Covers(index, v.Class, change.Parties(), signers.Of(change)) {
			return
		}
		if next := try(at, change, index, drafts); next != nil {
			drafted[index], at = drafts, next
		}
	})
	return drafted, err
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
