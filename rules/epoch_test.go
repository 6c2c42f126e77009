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

func TestAnImportThatIsReadAheadIsAppliedAsAnyOther(t *testing.T) {
	var manifest entry.Manifest
	for n := range 300 { // some chunks have a holder, and some only records
		item := entry.Imported{What: entry.ImportRecord, Name: entry.Name{Kind: entry.KindAssignment, Range: block("10.0.1/24")}}
		if n%200 == 0 {
			item = entry.Imported{What: entry.ImportHolder, Holder: entry.HolderID{1, byte(n)}}
		}
		if err := manifest.Add(item); err != nil {
			t.Fatal(err)
		}
	}
	first, chunks := manifest.Finish()
	plain, ahead := state.Empty().Begin(), state.Empty().Begin()
	plain.PutMeta(rules.Meta{NextImport: first})
	ahead.PutMeta(rules.Meta{NextImport: first})
	for n, due := range chunks {
		for _, b := range [][]byte{nil, due[:len(due)-1], chunks[(n+1)%len(chunks)], due, due} {
			var want []entry.Name
			wantFault := rules.ImportUpper(plain, 1, b, func(item entry.Imported) { want = append(want, item.Name) })
			if fault := rules.ReadUpperImport(b).Apply(ahead, 1); fault != wantFault || ahead.Root() != plain.Root() {
				t.Fatalf("chunk %d: the fault is %v and should be %v, or the states differ", n, fault, wantFault)
			}
			if wantFault != rules.None {
				continue
			}
			sameName := func(item entry.Imported, name entry.Name) bool { return item.Name == name }
			if !slices.EqualFunc(slices.Collect(entry.ImportedRecords(b)), want, sameName) {
				t.Fatalf("chunk %d has other records when they are not checked", n)
			}
		}
	}
	if len(chunks) < 3 || !ahead.Meta().NextImport.IsZero() {
		t.Errorf("the import of %d chunks is too short, or did not finish", len(chunks))
	}
}
