package notices

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// An entry that was given up may have named any holder, so every holder is told. Where a
// state from before the loss is at hand, the two are compared for the numbers that moved.

// addGivenUp notes the holders that are affected without a verdict.
func (r *Recovery) addGivenUp(t *tally) {
	if !slices.ContainsFunc(r.Chain.UpTo(r.Record.Epoch).Records(1), (*trust.Record).GivesUp) {
		return
	}
	untold := notice.Untold(r.Chain, r.Record.Epoch)
	givesUp := slices.ContainsFunc(untold, (*trust.Record).GivesUp)
	if givesUp {
		for id := range r.state.Holders() {
			t.of(id).givenUp = true
		}
	}
	r.eachEarlierState(r.Chain.Epoch(untold[0].Epoch-1), func(before *state.State, size uint64) {
		for id := range before.Holders() {
			if _, exists := r.state.Holder(id); !exists && (givesUp || t.holders[id] == nil) {
				t.of(id).givenUp = true
			}
		}
		r.compare(t, before, size)
	})
	for _, n := range t.holders {
		slices.SortFunc(n.moved, number.Range.Compare)
		n.moved = slices.Compact(n.moved)
	}
}

// eachEarlierState shows visit the states at hand that are of a closed epoch's context, with
// the number of entries that each is of. They only choose what to prove, so none is checked.
func (r *Recovery) eachEarlierState(closed *trust.Epoch, visit func(before *state.State, size uint64)) {
	for _, home := range r.homes {
		for _, dir := range []string{home, workdir.ProgressBeforeLoss(home, closed.Number)} {
			if saved.Size(dir) == 0 {
				continue
			}
			if saved, err := saved.ReadReplay(dir); err == nil && saved.State.Meta().Context == closed.Context {
				visit(saved.State, saved.Size)
			}
		}
	}
	for _, seed := range r.seeds {
		records := archive.ReadRecords(seed)
		if len(records) == 0 {
			continue
		}
		record, err := trust.ParseRecord(records[len(records)-1])
		if err != nil || record.Kind != trust.Recovery || record.Context() != closed.Context {
			continue
		}
		if before, err := readState(archive.StatePath(seed)); err == nil && before.Root() == record.StateRoot {
			visit(before, record.Head.Size)
		}
	}
}

// compare notes the numbers whose holder is not the one that they had after size entries,
// though no later entry moved them.
func (r *Recovery) compare(t *tally, before *state.State, size uint64) {
	for _, family := range number.Families {
		for was := range before.EachHolding(family.All()) {
			var held []number.Range
			for now := range r.state.EachHolding(was.Range) {
				both, _ := now.Range.Intersect(was.Range)
				held = append(held, both)
				if now.Holder != was.Holder && now.Since.Index < size && !r.hasVerdict(was) {
					t.move(both, was.Holder, now.Holder)
				}
			}
			for _, unheld := range was.Range.Without(held) {
				if !r.hasVerdict(was) {
					t.move(unheld, was.Holder)
				}
			}
		}
	}
}

// hasVerdict reports whether the notices tell already of the change that made a holding.
func (r *Recovery) hasVerdict(h rules.Holding) bool {
	v := r.verdicts.Find(h.Since.Index)
	return v != nil && !r.isLost(v.Index) && !r.wasTold(v)
}

func (t *tally) move(numbers number.Range, holders ...entry.HolderID) {
	for _, id := range holders {
		n := t.of(id)
		n.moved, n.givenUp = append(n.moved, numbers), true
	}
}
