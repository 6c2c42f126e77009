package document

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/testenv"
)

func TestDocumentThatDoesNotFitLeavesNothingBehind(t *testing.T) {
	if testenv.RanApart(t) {
		return
	}
	s, err := Open(t.TempDir())
	put := func(size int) error {
		data := entry.NewDocument(make([]byte, size))
		return s.Put(Document{Key{Hash: data.Hash()}, data})
	}
	if err != nil || put(10) != nil {
		t.Fatal("a small document is not stored: ", err)
	}
	before := s.dir.Stat(0).Size()
	restore := testenv.LimitFiles(t, 1<<20)
	err = put(2 << 20)
	restore()
	if after := s.dir.Stat(0).Size(); err == nil || after != before {
		t.Errorf("the pack grew from %d to %d bytes, with error %v", before, after, err)
	}
}
