package filter

import (
	"fmt"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

func TestASetsPagesDoNotMakeItsListLookReplayed(t *testing.T) {
	var writes Writes
	var members []string
	for i := range 20_000 {
		members = append(members, fmt.Sprint("AS", i))
	}
	holder := entry.HolderID{1}
	// The second set was drafted first.
	for i, name := range []string{"AS1:AS-A", "AS1:AS-B"} {
		list, pages, err := rules.DraftSet(entry.Hash{}, entry.Stamp{Seen: uint64(9 - i)}, holder, rules.SetReplace, name, members)
		if err != nil {
			t.Fatal(err)
		}
		for part, change := range append(pages, list) {
			if old, _ := writes.mayBeOld(change, 10); old {
				t.Errorf("part %d of %s is marked", part, name)
			}
			writes.take(change.Op, change.Stamp)
		}
		if old, _ := writes.mayBeOld(list, 10); !old {
			t.Errorf("a copy of the list of %s is not marked", name)
		}
	}
}
