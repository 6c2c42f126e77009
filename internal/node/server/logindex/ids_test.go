package logindex

import (
	"os"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func FuzzDamagedIDListRulesOutNothing(f *testing.F) {
	f.Add(idList{9, 3}.encode(merkle.Hash{}))
	f.Add(idList{}.encode(merkle.Hash{1}))
	f.Fuzz(func(t *testing.T, file []byte) {
		if l, sound := decodeIDs(file, merkle.Hash{}); sound && !slices.Equal(l, idList{3, 9}) {
			t.Errorf("the list reads as %v", l)
		}
	})
}

// zeroHashes is a log of any length, of which only the chunks' hashes are read.
type zeroHashes struct{ Log }

func (zeroHashes) Hash(int, uint64) (merkle.Hash, error) { return merkle.Hash{}, nil }

// BenchmarkRulingOutAChange asks every chunk of 700 million entries, of which 2% are listed.
func BenchmarkRulingOutAChange(b *testing.B) {
	const chunks = 700_000_000 / segment.ChunkSize
	dir, list := b.TempDir(), make(idList, segment.ChunkSize/50)
	for i := range list {
		list[i] = uint32(i+1) * 2654435761
	}
	x := New(dir, zeroHashes{})
	if err := os.MkdirAll(x.dir, 0o755); err != nil {
		b.Fatal(err)
	}
	for chunk := range uint64(chunks) {
		if err := os.WriteFile(x.idsPath(chunk), list.encode(merkle.Hash{}), 0o600); err != nil {
			b.Fatal(err)
		}
	}
	for chunk := range uint64(chunks) {
		x.ids(chunk)
	}
	for name, index := range map[string]func() *Index{
		"first":  func() *Index { return New(dir, zeroHashes{}) },
		"loaded": func() *Index { return x },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				x := index()
				for chunk := range uint64(chunks) {
					if x.MayHold(chunk, entry.ID{}) {
						b.Fatal("a chunk is not ruled out")
					}
				}
			}
		})
	}
}
