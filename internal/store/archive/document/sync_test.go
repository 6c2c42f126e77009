package document

import (
	"testing"

	"meridian.example/cadastre/internal/base/durable"
)

// It counts the whole process's syncs, so it is not parallel.
func TestRepeatedPutDoesNotWaitForTheDiskAgain(t *testing.T) {
	dir := t.TempDir()
	put := func(what string, s *Store, d Document, want uint64) {
		before := durable.Syncs()
		if err := s.Put(d); err != nil {
			t.Fatal(err)
		}
		if n := durable.Syncs() - before; n != want {
			t.Errorf("%s took %d syncs, not %d", what, n, want)
		}
	}
	s := open(t, dir, doc(1))
	put("a repeat", s, doc(1), 0)
	put("a new document", s, doc(2), 1)
	put("a repeat of what an earlier process wrote", open(t, dir), doc(2), 1)
}
