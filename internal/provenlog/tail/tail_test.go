package tail

import (
	"slices"
	"testing"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestHugeEntriesAreNotAllTakenForAnOpenRound(t *testing.T) {
	entries := slices.Repeat([][]byte{make([]byte, segment.MaxEntry)}, maxBytes/segment.MaxEntry+10)
	source, size := stitch.NewSparse("junk"), uint64(len(entries))
	source.AddEntries(0, entries...)
	tree := stitch.NewPool(t.Context(), source).Prove(size, merkle.RootOf(entries, 0, nil), stitch.Exhaustive)
	if _, err := Of(tree, 0); err == nil {
		t.Error("it holds more than its file may")
	}
	if last, err := Of(tree, size-300); err != nil || len(last.Entries) != 300 {
		t.Errorf("the last few: %v", err)
	}
}

func TestEntriesThatOverflowTheFileOnceEncodedAreNotTaken(t *testing.T) {
	entries := slices.Repeat([][]byte{make([]byte, segment.MaxEntry)}, maxBytes*3/4/segment.MaxEntry+1)
	source := stitch.NewSparse("large")
	source.AddEntries(0, entries...)
	tree := stitch.NewPool(t.Context(), source).Prove(uint64(len(entries)), merkle.RootOf(entries, 0, nil), stitch.Exhaustive)
	if _, err := Of(tree, 0); err == nil {
		t.Error("it holds more than can be read back")
	}
}
