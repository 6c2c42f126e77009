package notices

import (
	"cmp"
	"context"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/signers"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// An offer is a change that is drafted again.
type offer struct {
	// standingPages has the texts of those of its pages that did not fall.
	standingPages []string
	// whole says that its draft is that of notice.RedraftWhole.
	whole bool
}

// redraft returns, by index, the innocent changes whose drafts can stand. Each
// is tried on the recovered state with the drafts before it, since one may need another.
func (r *Recovery) redraft(ctx context.Context, t *tally) (map[uint64]offer, error) {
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
	drafted := map[uint64]offer{}
	sets := &setOffers{Recovery: r, fallenPages: map[pageOf]bool{}, offered: map[string][]uint64{}, replaced: map[string]bool{}, broken: map[string]bool{}}
	at, wholes := r.state, map[entry.Name][]logged{}
	err := r.eachChange(ctx, slices.Compact(indexes), func(index uint64, change *entry.Change) {
		v := r.verdicts.Find(index)
		drafts := notice.Redraft(r.Verified, change, v)
		sets.notePage(change)
		edit, isSet := notice.SetEditOf(r.Verified, change, v)
		if len(drafts) == 0 && !isSet || !innocence.Covers(index, v.Class, change.Parties(), signers.Of(change)) {
			return
		}
		if endsLaterWrites(r.state, index, drafts) {
			return
		}
		if isSet {
			at = cmp.Or(sets.add(ctx, drafted, at, index, change, edit), at)
			return
		}
		next, whole := try(at, change, index, drafts), notice.RedraftWhole(r.Verified, change, v)
		// A whole draft must also apply where the original stood, which takes its new stamp.
		if next == nil || whole != nil && try(at, whole, whole.Stamp.Seen, []*entry.Change{whole}) == nil {
			return
		}
		if drafted[index], at = (offer{whole: whole != nil}), next; whole != nil {
			name := whole.Op.(*entry.RecordOp).Name
			wholes[name] = append(wholes[name], logged{index, change.Stamp})
		}
	})
	withdrawOvertaken(r.state, drafted, wholes)
	for _, n := range t.holders {
		for i, set := range n.paged {
			if sets.replaced[set.Name] { // that draft completes it
				n.paged[i].Lacks = nil
			}
		}
	}
	return drafted, err
}

// A logged change is known by its index and its stamp.
type logged struct {
	index uint64
	stamp entry.Stamp
}

// withdrawOvertaken takes back a record's whole drafts if it has a later write that they do not repeat.
// The original's stamp guards only the numbers at which it fell.
func withdrawOvertaken(s *state.State, drafted map[uint64]offer, wholes map[entry.Name][]logged) {
	for name, repeated := range wholes {
		overtaken := false
		for p := range s.Record(name).Pieces(name) {
			cell := p.Cell.Open()
			overtaken = overtaken || cell.Last.Index > repeated[len(repeated)-1].index
			for row := range cell.Fields.Rows() {
				isRepeated := slices.ContainsFunc(repeated, func(l logged) bool { return l.stamp == row.Stamp })
				overtaken = overtaken || repeated[0].stamp.Less(row.Stamp) && !isRepeated
			}
		}
		if overtaken {
			for _, l := range repeated {
				delete(drafted, l.index)
			}
		}
	}
}

// endsLaterWrites reports whether a transfer among the drafts would end a record or a set
// of s that was written after the entry at index. A transfer ends those whatever their stamps.
func endsLaterWrites(s *state.State, index uint64, drafts []*entry.Change) bool {
	for _, draft := range drafts {
		op, ok := draft.Op.(*entry.Transfer)
		if !ok {
			continue
		}
		for name, record := range s.Records(op.Range) {
			for p := range record.Pieces(name) {
				if rules.Drops(op, name.Kind) && p.Range.Overlaps(op.Range) && p.Cell.Live() && p.Cell.Open().Last.Index > index {
					return true
				}
			}
		}
		for _, head := range s.SetHeads(op.Range) {
			if head.HasLists() && head.Last.Index > index {
				return true
			}
		}
	}
	return false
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
