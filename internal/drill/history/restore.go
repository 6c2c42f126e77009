package history

import (
	"cmp"
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// restore returns the state at the planner's place in the log, with the plot so
// far played one way or the other. Of the everyday traffic it repeats only the
// writes that still show, so its cost follows the state and not the history.
func restore(p *planner, play func(*step, rules.Store) error) (*state.Txn, error) {
	s := p.founded.Begin()
	for _, st := range p.plot.steps[:p.steps] {
		if err := play(st, s); err != nil {
			return nil, err
		}
	}
	r := restorer{composer: composer{planner: p}, store: s, allowAll: allowAll{s}}
	for _, layer := range []func() error{r.holders, r.holdings, r.records} {
		if err := layer(); err != nil {
			return nil, err
		}
	}
	prune(s, p.last)
	return s, nil
}

func (r *restorer) holders() error {
	for _, d := range r.memberMoves {
		moves := []move{d.enrolment, d.fields, d.staff.added, d.staff.role, d.staff.details, d.leaving.added, d.leaving.role, d.leaving.details}
		slices.SortFunc(moves, func(a, b move) int { return cmp.Compare(a.at, b.at) })
		for _, m := range moves {
			if m.at == 0 {
				continue
			}
			r.compose(&m)
			if err := applyClean(r.store, &r.act); err != nil {
				return err
			}
		}
	}
	// One holder's contacts lie together in the state.
	byHolder := slices.Clone(r.removals)
	slices.SortFunc(byHolder, func(a, b removal) int { return cmp.Compare(a.holder, b.holder) })
	for _, gone := range byHolder {
		r.compose(&move{kind: moveRemoveContact, at: gone.at, holder: gone.holder, key: gone.key})
		if err := applyClean(r.store, &r.act); err != nil {
			return err
		}
	}
	return nil
}

// holdings gives each block to its holder straight from the pool. A registrar
// approved every transfer, so the last one is valid from there too.
func (r *restorer) holdings() error {
	for i := range r.deeds {
		r.compose(&r.deeds[i])
		r.act.Op.(*entry.Transfer).From = entry.Pool
		if err := applyClean(r.store, &r.act); err != nil {
			return err
		}
	}
	return nil
}

func (r *restorer) records() error {
	var slots []slot
	for block := range int32(len(r.owners)) {
		// Gathering a block's slots first lets their fetches overlap.
		slots = slots[:0]
		for _, n := range r.layout.placesOf(block) {
			slots = append(slots, slot{})
			if int(n) < len(r.slots) {
				slots[len(slots)-1] = r.slots[n]
			}
		}
		for position := range slots {
			if slots[position].floor == 0 {
				continue
			}
			r.record.Name = r.layout.name(place{block, int32(position)})
			if err := r.rebuild(&slots[position]); err != nil {
				return fmt.Errorf("rebuilding %s: %w", r.record.Name, err)
			}
			if rec := r.editor.Prune(r.record.Name, r.sofar, r.last.index()); len(rec) > 0 {
				r.store.PutRecord(r.record.Name, rec)
			}
		}
	}
	return nil
}

// prune drops the tombstones that have expired by a moment, as any change does,
// even one that nobody signed.
func prune(s rules.Store, at moment) {
	rules.Apply(s, &rules.Act{Index: at.index(), Op: &entry.RemoveContact{}})
}

type restorer struct {
	composer
	store    rules.Store
	allowAll allowAll
	editor   rules.Editor
	sofar    rules.Record
}

// rebuild leaves in r.sofar the record that s describes.
func (r *restorer) rebuild(s *slot) error {
	r.sofar = r.sofar[:0]
	r.act.Signers = append(r.act.Signers[:0], r.keyring.key(cmp.Or(s.signer, s.deleter)).Public)
	if s.deleter != 0 {
		return r.redo(moveDelete, s.floor, 0)
	}
	if s.signer == 0 { // a transfer dropped it
		err := r.redo(moveCreate, s.floor, 0)
		r.sofar = append(r.sofar[:0], r.editor.Drop(r.record.Name, r.sofar, []number.Range{r.record.Name.Range}, s.floor.index()+1)...)
		return err
	}
	err := r.recreate(s)
	for done := s.floor; err == nil; {
		next := -1
		for field, at := range s.edited {
			if at > done && (next < 0 || at < s.edited[next]) {
				next = field
			}
		}
		if next < 0 {
			break
		}
		done = s.edited[next]
		err = r.redo(moveEdit, done, 1<<next)
	}
	return err
}

// recreate leaves in r.sofar a live record as it was before its edits.
func (r *restorer) recreate(s *slot) error {
	if r.shape.imported {
		r.sofar = append(r.sofar, r.store.Record(r.record.Name)...)
		return nil
	}
	fields := createdFields
	for field, at := range s.edited {
		if at != 0 {
			fields &^= 1 << field // no need to write what an edit replaces
		}
	}
	return r.redo(moveCreate, s.floor, fields)
}

func (r *restorer) redo(kind moveKind, at moment, fields fieldSet) error {
	r.act.Index, r.act.Stamp, r.act.Context = at.index(), r.stamp(at), r.context
	rec, outcome := r.editor.Write(&r.allowAll, &r.act, r.recordOp(kind, at, fields), r.sofar)
	r.sofar = append(r.sofar[:0], rec...)
	return outcome.Err()
}

// allowAll is a view of holders and holdings in which everyone may do everything.
// The planner knows who may, and a recovery checks that it was right.
type allowAll struct{ rules.Reader }

func (*allowAll) EditRange(entry.HolderID, sig.PublicKey) (none number.Range) { return none }

func (*allowAll) Roles(entry.HolderID, sig.PublicKey) entry.Roles { return entry.AllRoles }

func (*allowAll) PutOrdered(rules.Subject, entry.Stamp) {
	panic("no generated record change is an order")
}

func (*allowAll) Held(_ entry.HolderID, r number.Range, dst []number.Range) []number.Range {
	return append(dst, r)
}
