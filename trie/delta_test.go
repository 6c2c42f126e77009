package trie

import (
	"bytes"
	"testing"
)

func FuzzADeltaGivesWhatWasWanted(f *testing.F) {
	f.Add([]byte("netname: a network of some age"), []byte("remarks: new; netname: a network of another age"))
	f.Add([]byte{}, make([]byte, 40))
	f.Add(make([]byte, 9), []byte{1, 7, 9, 1})
	f.Fuzz(func(t *testing.T, old, wanted []byte) {
		old = old[:min(len(old), maxPack)]
		delta := appendDelta(nil, old, wanted)
		if got, ok := appendUndelta(nil, old, delta, len(wanted)); !ok || !bytes.Equal(got, wanted) {
			t.Fatalf("the delta %x gives %x", delta, got)
		}
		if got, _ := appendUndelta(nil, old, wanted, 100); len(got) > 100 {
			t.Fatalf("as a delta it gives %d bytes", len(got))
		}
	})
}
