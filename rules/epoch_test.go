package rules_test

import (
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// Programs outside the module call ImportUpper, with one record at a time.
func TestImportUpperHandsOverEachRecordInOrder(t *testing.T) {
	var manifest entry.Manifest
	var want, got []entry.Name
	for _, text := range []string{"10.0.1/24", "10.0.2/24", "", "10.0.3/24"} {
		item := entry.Imported{What: entry.ImportHolder, Holder: entry.ImportedHolder("between")}
		if text != "" {
			item = entry.Imported{What: entry.ImportRecord, Name: entry.Name{Kind: entry.KindAssignment, Range: block(text)}}
			want = append(want, item.Name)
		}
		if err := manifest.Add(item); err != nil {
			t.Fatal(err)
		}
	}
	first, chunks := manifest.Finish()
	txn := state.Empty().Begin()
	txn.PutMeta(rules.Meta{NextImport: first})
	fault := rules.ImportUpper(txn, 1, chunks[0], func(item entry.Imported) { got = append(got, item.Name) })
	if fault != rules.None || !slices.Equal(got, want) {
		t.Errorf("got %v and fault %v, want %v", got, fault, want)
	}
}
