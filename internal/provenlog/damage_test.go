package provenlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func archiveOf(t *testing.T, entries [][]byte) (dir string, head checkpoint.Tree) {
	t.Helper()
	dir = t.TempDir()
	a, err := archive.Open(dir, archive.Options{})
	must(t, err)
	must(t, errors.Join(a.Log.Append(entries), a.Close()))
	return dir, checkpoint.Tree{Size: uint64(len(entries)), Root: merkle.RootOf(entries, 0, nil)}
}

// spoil returns a copy of an archive with these changes to one file of its log.
func spoil(t *testing.T, dir, name string, changes ...func([]byte)) string {
	t.Helper()
	other := t.TempDir()
	must(t, archive.Clone(dir, other))
	logtest.Damage(t, filepath.Join(archive.LogDir(other), name), func(b []byte) []byte {
		for _, change := range changes {
			change(b)
		}
		return b
	})
	return other
}

func TestOnlyTilesThatNoCopyHoldsAreMissing(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, stitch.ChunkSize)
	for at := 0; at < len(entries); at += 4 * segment.TileSize {
		copy(entries[at:], logtest.Mixed(uint64(at/segment.TileSize), segment.TileSize))
	}
	whole, head := archiveOf(t, entries)

	const slot, words = 19 + 8, 19 + 8 + 16*56
	table := func(b []byte) int { return words + 64*int(binary.BigEndian.Uint32(b[slot+20:])) + 256*32 }
	loseWords := func(first, end int) func([]byte) { return func(b []byte) { clear(b[words+64*first : words+64*end]) } }
	// Signatures and state roots are stored as they are.
	signed := func(from int) int {
		return from + slices.IndexFunc(entries[from:], func(e []byte) bool { return len(e) == 33 && e[0] == 2 })
	}
	lose := func(index int) func([]byte) {
		return func(b []byte) { b[bytes.Index(b, entries[index][1:])] ^= 1 }
	}
	loseHeader := func(b []byte) { clear(b[:512]) }
	loseTable := func(b []byte) { clear(b[table(b):][:512]) }
	flipTable := func(b []byte) { b[table(b)+8*10+5] ^= 0x40 }
	one, other := signed(30*1024), signed(40*1024)
	givenUp := merkle.Holes{{N: uint64(one), Hash: merkle.Leaf(entries[one])}}
	tile := uint64(one) / segment.TileSize * segment.TileSize

	for name, c := range map[string]struct {
		copies  [][]func([]byte)
		givenUp merkle.Holes
		missing stitch.Span
	}{
		"words in each, and an entry in both": {
			copies:  [][]func([]byte){{loseWords(0, 60), lose(one)}, {loseWords(100, 160), lose(one)}},
			missing: stitch.Span{First: tile, End: tile + segment.TileSize},
		},
		"words in each, and an entry given up": {
			copies:  [][]func([]byte){{loseWords(0, 60), lose(one)}, {loseWords(100, 160), lose(one)}},
			givenUp: givenUp, missing: stitch.SpanOf(givenUp[0]),
		},
		"a header, and an entry": {copies: [][]func([]byte){{loseHeader}, {lose(other)}}},
		"a table, and an entry":  {copies: [][]func([]byte){{loseTable}, {lose(other)}}},
		"the only copy's table":  {copies: [][]func([]byte){{flipTable}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var dirs []string
			for _, changes := range c.copies {
				dirs = append(dirs, spoil(t, whole, segment.Name(0), changes...))
			}
			got := prove(t, head, c.givenUp, dirs...).Tree.NewReader().Chunk(0)
			for i, e := range got.Entries {
				if at := uint64(i); !bytes.Equal(e, entries[i]) && (e != nil || !c.missing.Contains(stitch.Span{First: at, End: at + 1})) {
					t.Fatalf("entry %d is wrong or missing; the holes are %v", i, SpansOf(got.Holes))
				}
			}
			if holes := SpansOf(got.Holes); len(holes) > 1 || len(holes) == 1 && holes[0] != c.missing {
				t.Errorf("the holes are %v", holes)
			}
		})
	}
}

func TestASegmentOfALaterVersionIsUnread(t *testing.T) {
	t.Parallel()
	whole, head := archiveOf(t, logtest.Tiny(0, 0, stitch.ChunkSize+1))
	later := spoil(t, whole, segment.Name(0), func(b []byte) { b[len("cadastre segment ")] = '2' })
	copies := Sources{Locations: []string{later}}.OpenAround(t.Context(), nil)
	if c := copies.Prove(head, nil).Tree.NewReader().Chunk(0); len(c.Failed) > 0 || len(copies.Unread()) == 0 {
		t.Errorf("failed: %v; unread: %v", c.Failed, copies.Unread())
	}
}

func TestDamageInATailIsNoRewrite(t *testing.T) {
	t.Parallel()
	const size, name = 3000, "0000000.tail"
	entries := logtest.Tiny(0, 0, size)
	whole, head := archiveOf(t, entries)
	forged, _ := archiveOf(t, slices.Concat(entries[:2000], logtest.Tiny(1, 2000, size)))
	frame := func(index int) int { return 52 + 18*index }
	flip := func(index int) func([]byte) { return func(b []byte) { b[frame(index)+15] ^= 1 } }
	lose := func(first, end int) func([]byte) { return func(b []byte) { clear(b[frame(first):frame(end)]) } }
	for what, c := range map[string]struct {
		dir  string
		want stitch.Departure
	}{
		"a bit":                   {spoil(t, whole, name, flip(1500)), stitch.Departure{Agreed: size, Exact: true}},
		"a page":                  {spoil(t, whole, name, lose(1400, 1700)), stitch.Departure{Agreed: size, Exact: true}},
		"a bit before a rewrite":  {spoil(t, forged, name, flip(1990)), stitch.Departure{Agreed: 2000, Exact: true, Rewritten: true}},
		"a page across a rewrite": {spoil(t, forged, name, lose(1900, 2100)), stitch.Departure{Agreed: 1900, Rewritten: true}},
	} {
		got := prove(t, head, nil, c.dir, whole).Tree.Departure(0)
		if got.Agreed != c.want.Agreed || got.Exact != c.want.Exact || got.Rewritten != c.want.Rewritten || len(got.Damaged) != 1 {
			t.Errorf("%s: got %+v, want %+v and damage", what, got, c.want)
		}
	}
}
