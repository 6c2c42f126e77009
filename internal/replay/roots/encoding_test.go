package roots

import (
	"bytes"
	"slices"
	"testing"

	"meridian.example/cadastre/trie"
)

func someWrites() *Writes {
	w := NewWrites()
	w.Put(trie.Key{Bytes: []byte{0xff, 0xff}, Bits: 11}, []byte("a value"))
	w.Batch = 300
	w.Delete(trie.Whole(bytes.Repeat([]byte{7}, longestKey)))
	w.Put(trie.Whole([]byte{1}), nil)
	w.Flush()
	return w
}

func alike(a, b *Writes) bool {
	return slices.Equal(a.list, b.list) && slices.Equal(a.keys, b.keys) && slices.Equal(a.hashes, b.hashes)
}

func TestWritesAreReadOnlyWhole(t *testing.T) {
	want := someWrites()
	b := want.Append(nil)
	if got, err := ReadWrites(b); err != nil || !alike(got, want) {
		t.Errorf("they came back as %+v: %v", got, err)
	}
	for length := range b {
		if _, err := ReadWrites(b[:length]); err == nil {
			t.Errorf("%d of %d bytes pass for all", length, len(b))
		}
	}
}

func FuzzReadWrites(f *testing.F) {
	f.Add(someWrites().Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		read, err := ReadWrites(b)
		if err != nil {
			return
		}
		if again, err := ReadWrites(read.Append(nil)); err != nil || !alike(again, read) {
			t.Errorf("they came back as %+v: %v", again, err)
		}
	})
}
