package state

import (
	"errors"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/rules"
)

func TestADifferenceIsLaidOnlyOverTheStateThatItWasTakenFrom(t *testing.T) {
	// The two records share a bucket.
	first, second := entry.Name{Range: parse("10.0.0.0/24")}, entry.Name{Range: parse("10.0.0.1-10.0.0.254")}
	with := func(holder string, records map[entry.Name]string) *State {
		b := NewBuilder()
		if holder != "" {
			b.PutHolder(entry.HolderID{1}, rules.Holder{Fields: table(map[string]string{entry.FieldHandle: holder})})
		}
		for name, text := range records {
			b.PutRecord(name, imported(name, map[string]string{"descr": text}))
		}
		s, err := b.Build()
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	type texts = map[entry.Name]string
	was, is := with("old", texts{first: "old"}), with("new", texts{first: "new"})
	storage := spill.NewBytes(t.TempDir(), 1<<20)
	got, err := with("old", texts{first: "old", second: "kept"}).Replace(was, is, storage)
	if err != nil || got.Root() != with("new", texts{first: "new", second: "kept"}).Root() {
		t.Errorf("it gives another state, or %v", err)
	}
	for name, other := range map[string]*State{
		"another record": with("old", texts{first: "other"}),
		"no record":      with("old", texts{second: "kept"}),
		"another holder": with("other", texts{first: "old"}),
		"no holder":      with("", texts{first: "old"}),
	} {
		if _, err := other.Replace(was, is, storage); !errors.Is(err, ErrOtherState) {
			t.Errorf("with %s it ends with %v", name, err)
		}
	}
}
