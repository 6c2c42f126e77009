package modeltest

import (
	"fmt"
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
)

// TangledWithSets returns a history under versions 5 and 6, in which half the changes contend for the places of AS sets.
func TangledWithSets(seed uint64) *History {
	g := newTangle(seed)
	g.sets = true
	return g.history(false)
}

func fieldsOf(values map[string]string) (f entry.Fields) {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		f = append(f, entry.Fields{}.With(name, values[name])...)
	}
	return f
}

// setOp returns a change to the edits, pages and lists in one of two records.
func (g *tangle) setOp() entry.Op {
	if len(g.setRecords) < 2 {
		g.setRecords = append(g.setRecords, g.span())
	}
	name := model.Name{Assignment: g.percent(8), Range: pick(g.dice, g.setRecords)}
	atoms := g.believed.Atoms.In(name.Range)
	r := oneOf(g.dice, name.Range, name.Range, within(g.dice, atoms))
	shown, values := g.believed.Cells[model.Place{Name: name, Atom: pick(g.dice, atoms)}], map[string]string{}
	for range oneOf(g.dice, 1, 1, 2, 3) {
		g.writeSet(shown, values)
	}
	action := oneOf[entry.Code](g.dice, model.EditRecord, model.CreateRecord)
	if action == model.CreateRecord && g.percent(90) {
		values[model.MergeFlag] = ""
	}
	return &entry.RecordOp{Action: action, Holder: g.owner(r), Name: theirName(name), Addresses: theirRange(r), Fields: fieldsOf(values)}
}

// writeSet adds to values what a command might that is shown this cell, or a near miss.
func (g *tangle) writeSet(shown model.Cell, values map[string]string) {
	set := oneOf(g.dice, "AS1:AS-A", "AS1:AS-A", "AS1:AS-B", "AS1:AS-B", "as1:as-a", "", "remove from AS1:AS-A")
	edit := func() string {
		return oneOf(g.dice, "add to ", "add to ", "remove from ", "", "Add to ") + set + oneOf(g.dice, "", "\nAS1", fmt.Sprint("\nseen ", g.Size, "\nAS", g.IntN(1000)))
	}
	slot := model.Slots[oneOf(g.dice, 0, 0, 1, 2, 10, 255)]
	switch roll := g.IntN(100); {
	case roll < 20:
		seemsFree := slices.IndexFunc(model.Slots, func(f string) bool { return shown.Fields[f].Value == "" })
		values[model.Slots[max(0, seemsFree)]] = edit()
	case roll < 45:
		values[slot] = oneOf(g.dice, edit(), edit(), "", "", shown.Fields[slot].Value)
	case roll < 58:
		values[model.FieldFor(set)] = oneOf(g.dice, "", set+"\nAS1")
		values[oneOf(g.dice, slot, pick(g.dice, model.Page))] = ""
	case roll < 76:
		for i, f := range model.Page {
			if g.percent(70) {
				values[f] = oneOf(g.dice, "", set, []string{set, "AS1", "AS2", "AS1\nAS2"}[i])
			}
		}
	case roll < 79:
		// The change leaves a stamp where a copy of its own page would go.
		page := model.Object{Fields: map[string]model.Field{model.Page[0]: {Value: set}, model.Page[2]: {Value: "AS1"}}}
		for _, f := range model.Page {
			values[f] = page.Fields[f].Value
		}
		values[page.PageCopy(model.Page[2])] = ""
	case roll < 84:
		// The change names where a copy would go, or takes that place for later.
		to := oneOf(g.dice, model.FieldFor(shown.Fields[slot].Value), shown.PageCopy(pick(g.dice, model.Page)))
		values[to], values[oneOf(g.dice, slot, model.Page[1], "a")] = oneOf(g.dice, "", "x"), edit()
	case roll < 89:
		values[oneOf(g.dice, "a", "as-set-edit-0", "as-set-edit-0g", "as-set-edit-000", "as-set-page-0", "as-set-page-4", "as-set-aliases",
			"as-set-0123456789abcde", "as-set-0123456789abcdeg", "as-set-0123456789abcdef0")] = edit()
	case roll < 98:
		// A merge that names every value replaces the cell, unless there are copies.
		for f, old := range shown.Fields {
			if _, named := values[f]; !named && old.Value != "" {
				values[f] = ""
			}
		}
	default:
		for _, i := range g.Perm(len(model.Slots))[g.IntN(3):] {
			values[model.Slots[i]] = edit()
		}
	}
}
