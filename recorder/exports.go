package main

import (
	"encoding/json"
	"slices"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// checkExports keeps a downstream copy from the chain of export --since, as the manual says, and holds it to the model after each.
func (c *checker) checkExports() {
	type holding struct {
		Range  number.Range
		Holder entry.HolderID
	}
	type object struct {
		Fields   map[string]string
		Contacts []struct{ Key sig.PublicKey }
	}
	var holdings []holding
	people, marks := map[entry.HolderID]object{}, map[number.Range]string{}
	for _, text := range c.Exports {
		var at checkpoint.Number
		for one := range strings.Lines(text) {
			var line struct {
				Type       string
				Checkpoint checkpoint.Number
				ID         entry.HolderID
				Holder     object
				Range      number.Range
				Holdings   []holding
				Pieces     []object
				Name       struct {
					Kind  string
					Range number.Range
				}
			}
			if err := json.Unmarshal([]byte(one), &line); err != nil {
				c.violate("I10", "bad-export", "%v", err)
			}
			switch line.Type {
			case "holder":
				people[line.ID] = line.Holder
			case "holdings":
				holdings = append(slices.DeleteFunc(holdings, func(h holding) bool { return h.Range.Overlaps(line.Range) }), line.Holdings...)
			case "record":
				if line.Name.Kind == "assignment" {
					marks[line.Name.Range] = append(line.Pieces, object{})[0].Fields["mark"]
				}
			case "end":
				at = line.Checkpoint
			}
		}
		m := c.models[at.Epoch]
		if m == nil || c.forged(at) {
			c.violate("I6", "bad-export", "one was written at %s", at)
			continue
		}
		for cell := range cells {
			want, r := m.at(cell, at.Size), numbers(cell, cell)
			var got []int
			for _, h := range holdings {
				if h.Range.Overlaps(r) {
					got = append(got, c.holder(h.Holder))
				}
			}
			if !slices.Equal(got, []int{want.holder}) || marks[r] != want.mark {
				c.violate("I10", "wrong-export", "at %s cell %d has %v %q, not %d %q", at, cell, got, marks[r], want.holder, want.mark)
			}
		}
		for h := 1; h <= holders; h++ {
			want, got := versionAt(m.holders[h], at.Size), people[c.Holders[h]]
			if got.Fields["mark"] != want.mark || len(got.Contacts) != len(want.keys) || len(want.keys) > 0 && !slices.Contains(want.keys, got.Contacts[0].Key) {
				c.violate("I10", "wrong-export", "at %s holder %d is %v, not %q %v", at, h, got, want.mark, want.keys)
			}
		}
	}
}
