package segment

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/archive/logtest"
	"meridian.example/cadastre/internal/merkle"
)

// packOf stores a chunk, with the entries at some places replaced, and loads it.
func packOf(t *testing.T, entries [][]byte, change func([]byte) []byte, places ...int) *Packed {
	t.Helper()
	tiles, altered := HashTiles(entries, 0, nil), slices.Clone(entries)
	for _, at := range places {
		altered[at] = change(bytes.Clone(entries[at]))
	}
	dir := t.TempDir()
	w, err := NewWriter(dir, 0)
	logtest.Must(t, err)
	root, err := w.AddHashed(0, altered, tiles, nil)
	logtest.Must(t, err)
	logtest.Must(t, w.Commit())
	index, _, file, err := OpenIndex(dir, 0)
	logtest.Must(t, err)
	defer file.Close()
	x, err := ReadIndex(index)
	logtest.Must(t, err)
	b, err := os.ReadFile(path(dir, 0))
	logtest.Must(t, err)
	at, _ := x.Locate(0, root)
	p := x.Packed(0, b[at.Offset:][:at.Length])
	return &p
}

func TestCopiesDamagedInOneBlockOrTileAreMended(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, ChunkSize)
	copy(entries, logtest.Mixed(3, 3*BlockSize))
	root := merkle.RootOf(entries, 0, nil)
	flip := func(e []byte) []byte { return append(e, 1) }
	lose := func([]byte) []byte { return nil }
	for name, c := range map[string]struct {
		a, b   *Packed
		mended bool
	}{
		"two blocks":         {packOf(t, entries, flip, 9000), packOf(t, entries, flip, 20000), true},
		"two tiles":          {packOf(t, entries, flip, 5000), packOf(t, entries, lose, 5400), true},
		"one tile":           {packOf(t, entries, flip, 5130, 5131), packOf(t, entries, flip, 5200), true},
		"other dictionaries": {packOf(t, entries, lose, 0, 1, 2, 3, 4, 5), packOf(t, entries, flip, 3000), true},
		"one entry":          {packOf(t, entries, flip, 5130), packOf(t, entries, lose, 5130), false},
	} {
		compared := Compare([]*Packed{c.a, c.b}, root)
		mended := false
		for i := range 2 {
			if !compared.Damaged(i) {
				t.Errorf("%s: copy %d passed for whole", name, i)
			}
			if p, ok := compared.Mend(i, nil); ok {
				got, err := p.Decode(new(Buffer))
				mended = mended || err == nil && slices.EqualFunc(got, entries, bytes.Equal)
			}
		}
		if mended != c.mended {
			t.Errorf("%s: mended is %v", name, mended)
		}
	}
}
