package holdings

import (
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// OpenEpoch implements State.
func (u *Tables) OpenEpoch(e rules.Epoch) {
	u.index = e.Index
	u.note(stage.Effect{Kind: stage.Opened})
	rules.OpenEpoch(u, e)
}

// Apply implements State, for any change but one to a record.
func (u *Tables) Apply(a *rules.Act) rules.Outcome {
	u.index = a.Index
	out := rules.ApplyUpper(u, a)
	for _, numbers := range out.Moved {
		if op, ok := a.Op.(*entry.Transfer); ok {
			u.note(stage.Effect{Kind: stage.Moved, Holder: u.numberOf(op.To), Numbers: numbers, Flag: rules.Drops(op, entry.KindAssignment)})
		} else {
			u.note(stage.Effect{Kind: stage.Added, Holder: u.numberOf(entry.Pool), Numbers: numbers})
		}
	}
	return out
}

// Other implements State.
func (u *Tables) Other(index uint64, raw []byte) rules.Fault {
	u.index, u.importing = index, true
	fault := rules.ImportRuns(u, index, raw, func([]entry.Imported) {})
	u.importing = false
	if fault == rules.None {
		u.note(stage.Effect{Kind: stage.Imported, Bytes: raw})
	}
	return fault
}

// Put gives the builder all that the tables hold, on many cores.
func (u *Tables) Put(builder *state.Builder) {
	var wait sync.WaitGroup
	defer wait.Wait()
	for _, page := range u.contacts.Pages() {
		wait.Go(func() {
			for _, c := range page {
				builder.PutContact(c.Key.holder, c.Key.key, c.Value)
			}
		})
	}
	for _, page := range u.removed.Pages() {
		wait.Go(func() {
			for _, c := range page {
				builder.PutContact(c.Key.holder, c.Key.key, rules.Contact{Floor: c.Value})
			}
		})
	}
	for _, family := range number.Families {
		for some := range slices.Chunk(slices.Collect(u.holdings.Overlapping(family.All())), 1<<10) {
			wait.Go(func() {
				for _, s := range some {
					builder.PutHolding(s.Value)
				}
			})
		}
	}
	builder.PutMeta(*u.meta)
	for id, h := range u.Holders() {
		builder.PutHolder(id, h)
	}
	for m := range u.marks {
		builder.PutMark(m)
	}
	for s, stamp := range u.orders {
		builder.PutOrdered(s, stamp)
	}
}
