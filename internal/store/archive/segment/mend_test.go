package segment

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logtest"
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

// spoiled returns a copy of p in which spoil has changed some stored bytes.
func spoiled(p *Packed, spoil func(*Packed)) *Packed {
	other := &Packed{Words: bytes.Clone(p.Words), Blocks: bytes.Clone(p.Blocks), Tiles: bytes.Clone(p.Tiles)}
	spoil(other)
	return other
}

func TestDamageThatLeavesEachEntryInSomeCopyIsMended(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, ChunkSize)
	copy(entries, logtest.Mixed(3, 3*BlockSize))
	root := merkle.RootOf(entries, 0, nil)
	flip := func(places ...int) *Packed {
		return packOf(t, entries, func(e []byte) []byte { return append(e, 1) }, places...)
	}
	lose := func(places ...int) *Packed { return packOf(t, entries, func([]byte) []byte { return nil }, places...) }
	words := func(p *Packed, numbers ...int) *Packed {
		return spoiled(p, func(p *Packed) {
			for _, n := range numbers {
				p.Words[n*wordLen]++
				p.Words[n*wordLen+32]++
			}
		})
	}
	hashes := func(p *Packed, tile int) *Packed { return spoiled(p, func(p *Packed) { p.Tiles[tile*32]++ }) }
	whole, early, late := flip(), flip(9000), flip(20000)
	for name, c := range map[string]struct {
		copies []*Packed
		mended bool
	}{
		"two blocks":                  {[]*Packed{early, late}, true},
		"two tiles":                   {[]*Packed{flip(5000), lose(5400)}, true},
		"one tile":                    {[]*Packed{flip(5130, 5131), flip(5200)}, true},
		"one tile by turns":           {[]*Packed{flip(5130, 5132, 5140, 5300, 5310), flip(5131, 5135, 5200, 5305)}, true},
		"one tile from three":         {[]*Packed{flip(5130, 5131), flip(5131, 5132), lose(5130, 5132)}, true},
		"alike until the sixth":       {[]*Packed{early, early, early, early, early, late}, true},
		"other dictionaries":          {[]*Packed{lose(0, 1, 2, 3, 4, 5), flip(3000)}, true},
		"both dictionaries":           {[]*Packed{words(whole, 0, 4), words(whole, 2, 6, 7)}, true},
		"both dictionaries and tiles": {[]*Packed{words(early, 0, 4), words(late, 2, 6)}, true},
		"both copies' hashes":         {[]*Packed{hashes(early, 200), hashes(late, 3)}, true},
		"one entry":                   {[]*Packed{flip(5130), lose(5130)}, false},
		"one word":                    {[]*Packed{words(whole, 0), words(whole, 0, 2)}, false},
	} {
		m := NewMender(root)
		for i, p := range c.copies {
			// Without true hashes of its tiles, nothing is known of the first copy yet.
			if damaged, _ := m.Add(p); !damaged && (i > 0 || rootOfTiles(p.Tiles) == root) {
				t.Errorf("%s: copy %d passed for whole", name, i)
			}
		}
		p, mended := m.Mend(nil)
		if mended != c.mended {
			t.Errorf("%s: mended is %v", name, mended)
		}
		if got, err := p.Decode(new(Buffer)); mended && (err != nil || !slices.EqualFunc(got, entries, bytes.Equal) || rootOfTiles(p.Tiles) != root) {
			t.Errorf("%s: the mended chunk is not true: %v", name, err)
		}
		if damaged, _ := m.Add(whole); damaged {
			t.Errorf("%s: a whole copy was called damaged", name)
		}
	}
}

func TestAChunkIsStoredTrueBesideOneWithAnotherDictionary(t *testing.T) {
	t.Parallel()
	for _, blocksWithWords := range []int{2, blockCount} {
		entries := logtest.Tiny(0, 0, ChunkSize)
		for block := range blocksWithWords {
			copy(entries[block*BlockSize:], logtest.Mixed(3, 100))
		}
		// The first chunk uses no words, so it is true whatever its dictionary holds.
		wordless := logtest.Tiny(1, 0, ChunkSize)
		first, second := packOf(t, wordless, nil), packOf(t, entries, nil)
		first.Words = spoiled(second, func(p *Packed) { clear(p.Words[:wordLen]) }).Words
		if _, fits := second.blocksFor(first.Words); fits != (blocksWithWords <= maxRestored) {
			t.Errorf("with %d blocks to store again, the others are kept: %v", blocksWithWords, fits)
		}
		dir := t.TempDir()
		w, err := NewWriter(dir, 0)
		logtest.Must(t, err)
		logtest.Must(t, w.AddPacked(0, merkle.RootOf(wordless, 0, nil), first))
		logtest.Must(t, w.AddPacked(1, merkle.RootOf(entries, 0, nil), second))
		logtest.Must(t, w.Commit())
		got := make([][]byte, ChunkSize)
		logtest.Must(t, NewDir(dir).Read(ChunkSize, got, new(Buffer)))
		if !slices.EqualFunc(got, entries, bytes.Equal) {
			t.Errorf("with words in %d blocks, the chunk reads back as another", blocksWithWords)
		}
	}
}
