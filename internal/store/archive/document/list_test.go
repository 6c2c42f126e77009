package document

import (
	"slices"
	"testing"

	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestAListIsTakenOnlyIfThePackHasJustItsKeys(t *testing.T) {
	named := []Key{doc(1).Key, doc(2).Key, doc(5).Key, doc(segment.Size + 1).Key}
	s := open(t, t.TempDir(), doc(5), doc(1), doc(2), doc(segment.Size+1))
	must(t, s.Erase(doc(2).Key))
	expect := func(first, end uint64, want []Key) {
		t.Helper()
		hash, _ := ListIn(WithList(t.Context(), named), first, end)
		if got := s.KeysIfListed(first, end, hash); !slices.Equal(got, want) {
			t.Errorf("for the entries from %d to %d it took %v, want %v", first, end, got, want)
		}
	}
	expect(0, segment.Size, named[:3])
	expect(2, 5, named[1:2])
	expect(2, segment.Size+2, nil) // two packs

	must(t, s.Put(doc(4))) // which no entry names
	expect(0, segment.Size, nil)
	expect(0, 4, named[:2])
}
