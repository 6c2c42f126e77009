package holdings

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// Load fills empty tables from a state in which so many epochs were opened. It returns the
// effects that bring an empty shard of the records to the same point.
func (t *Tables) Load(from *state.State, opened int) stage.Effects {
	v := &view{tables: t, alone: true, importing: true}
	for range opened {
		v.note(stage.Effect{Kind: stage.Opened})
	}
	v.PutMeta(*from.Meta())
	for id, h := range from.Holders() {
		v.PutHolder(id, h)
		for key, c := range from.Contacts(id) {
			v.PutContact(id, key, c)
		}
		for key, c := range from.Tombstones(id) {
			v.PutContact(id, key, c)
		}
	}
	for m := range from.Marks() {
		v.PutMark(m)
	}
	for s, stamp := range from.Orders() {
		v.PutOrdered(s, stamp)
	}
	for _, family := range number.Families {
		for _, h := range from.Holdings(family.All(), nil) {
			v.PutHolding(h)
		}
	}
	return slices.Clip(v.effects)
}

// PutOrdered takes the stamp of an order on a record, in place of any that was loaded.
func (t *Tables) PutOrdered(s rules.Subject, stamp entry.Stamp) { t.orders[s] = t.orders[s].Max(stamp) }
