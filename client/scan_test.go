package client_test

import (
	"fmt"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
)

func TestSearchLogFindsAChangeFromAnyStamp(t *testing.T) {
	r, alice := twoManagers(t)
	c := open(t, r.Trust, t.TempDir(), r.URL())
	var changes []*entry.Change
	var indexes []uint64
	for i := range 70 {
		change := r.Change(assignment(alice, fmt.Sprintf("10.1.%d.0/24", i)), "ALICE")
		r.Pad(1 + i%7)
		changes, indexes = append(changes, change), append(indexes, uint64(r.View().Tree.N))
		r.Forge(change, change)
		head := must(c.Refresh(t.Context()))
		for _, j := range []int{i, i / 2, 0} {
			if got := must(c.SearchLog(t.Context(), head, changes[j], head.Tree.Size)); !slices.Equal(got, indexes[j:j+1]) {
				t.Fatalf("from %d, of %d entries, it found %v", changes[j].Stamp.Seen, head.Tree.Size, got)
			}
		}
	}
}
