package feed

import (
	"fmt"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/trusttest"
)

func TestEntriesThatAreReadTogetherHaveTheSignersThatEachHasAlone(t *testing.T) {
	entries := []Entry{{Bytes: entry.Seal(entry.Hash{})}}
	for i := range uint64(leastBatch + 50) {
		change := &entry.Change{Stamp: entry.Stamp{Seq: i}, Op: &entry.Withdraw{Holder: entry.HolderID{1}}}
		for n := range 1 + i%7/6 {
			change.Sign(trusttest.Key(fmt.Sprint("key", (i+n)%3)))
		}
		if i%11 == 0 {
			change.Signatures[0].Value[i%32]++
		}
		entries = append(entries, Entry{Index: i + 1, Bytes: change.Bytes()})
	}
	unsigned := 0
	for e := range ReadAll(entries) {
		if e.Change == nil {
			continue
		}
		if got, want := e.Signers(), entries[e.Index].Read().Signers(); !slices.Equal(got, want) {
			t.Errorf("entry %d is signed by %v, and not by %v", e.Index, want, got)
		} else if len(got) == 0 {
			unsigned++
		}
	}
	if unsigned == 0 {
		t.Error("no bad signature was found")
	}
}
