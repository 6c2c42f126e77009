package rules_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"meridian.example/cadastre/entry"
)

func TestWhatAChangeDisplacesIsMovedAsideFromVersion6(t *testing.T) {
	type fields = map[string]string
	hash := func(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }
	field := func(text string) string { return "as-set-" + hash(text)[:16] }
	const slot0, slot1, slot2, pageOf, page1 = "as-set-edit-00", "as-set-edit-01", "as-set-edit-02", "as-set-page", "as-set-page-1"
	const edit = "add to AS1:AS-OLD\nAS2 AS3"
	aside := func(name string) string { return field("AS1:AS-OLD " + hash("AS2\n\n")[:32] + " " + name) }
	page := fields{pageOf: "AS1:AS-OLD", page1: "AS2"}
	for name, c := range map[string]struct {
		version            uint64
		was, written, want fields
	}{
		"under version 5":        {5, fields{slot0: edit}, fields{slot0: "new"}, fields{slot0: "new"}},
		"an edit":                {6, fields{slot0: edit}, fields{slot0: "new"}, fields{slot0: "new", slot1: edit}},
		"not to a named slot":    {6, fields{slot0: edit}, fields{slot0: "new", slot1: ""}, fields{slot0: "new", slot2: edit}},
		"not to a taken slot":    {6, fields{slot0: "other", slot1: edit}, fields{slot1: "new"}, fields{slot0: "other", slot1: "new", slot2: edit}},
		"the same value":         {6, fields{slot0: edit}, fields{slot0: edit}, fields{slot0: edit}},
		"that very slot":         {6, fields{slot0: edit, "descr": "D"}, fields{slot0: ""}, fields{"descr": "D"}},
		"its set is replaced":    {6, fields{slot0: edit}, fields{slot0: "new", field("AS1:AS-OLD"): ""}, fields{slot0: "new"}},
		"another set is ended":   {6, fields{slot0: edit}, fields{slot0: "", field("AS1:AS-NEW"): ""}, fields{slot1: edit}},
		"a name that ends alike": {6, fields{slot0: "add to AS1:AS-X: AS1:AS-OLD"}, fields{slot0: "", field("AS1:AS-OLD"): ""}, fields{slot1: "add to AS1:AS-X: AS1:AS-OLD"}},
		"a page":                 {6, page, fields{page1: "AS4", field("AS1:AS-NEW"): ""}, fields{pageOf: "AS1:AS-OLD", page1: "AS4", aside(pageOf): "AS1:AS-OLD", aside(page1): "AS2"}},
		"the same page":          {6, page, page, page},
	} {
		t.Run(name, func(t *testing.T) {
			for _, action := range []entry.Code{entry.CodeEditRecord, entry.CodeCreateRecord} {
				l := newLeader(t)
				l.adopt(c.version)
				l.replays(l.write(entry.CodeCreateRecord, entry.KindHolding, "10.0.4/24", c.was), fmt.Sprint([]fields{c.was}))
				op := l.write(action, entry.KindHolding, "10.0.4/24", c.written)
				if action == entry.CodeCreateRecord {
					op = merging(op)
				}
				l.replays(op, fmt.Sprint([]fields{c.want}))
			}
		})
	}
}

// A reconciliation edits pages in place, and copies would soon fill the record.
func TestAnEditOfAPageMeansThatPage(t *testing.T) {
	l := newLeader(t).under(6)
	l.replays(l.write(entry.CodeCreateRecord, entry.KindHolding, "10.0.4/24", map[string]string{"as-set-page-1": "AS1"}), "[map[as-set-page-1:AS1]]")
	l.replays(l.write(entry.CodeEditRecord, entry.KindHolding, "10.0.4/24", map[string]string{"as-set-page-1": "AS2"}), "[map[as-set-page-1:AS2]]")
}
