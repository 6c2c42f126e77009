package segment

import (
	"bytes"
	"encoding/binary"
	"os"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/store/archive/logtest"
)

func TestNoFlippedBitInTheFirstLineCostsAnEntry(t *testing.T) {
	t.Parallel()
	dir, entries := t.TempDir(), logtest.Tiny(0, 0, ChunkSize)
	write(t, dir, 0, entries)
	file, err := os.ReadFile(path(dir, 0))
	logtest.Must(t, err)
	for bit := range 8 * len(magic) {
		flipped := slices.Clone(file[:headerLen])
		flipped[bit/8] ^= 1 << (bit % 8)
		if slots, err := parseHeader(flipped, uint64(len(file))); err != nil || slots[0].offset == 0 {
			t.Errorf("under %q the chunk is not found: %v", flipped[:len(magic)], err)
		}
	}
}

func TestAFlippedLengthDoesNotCutAChunkAtTheNextSeal(t *testing.T) {
	t.Parallel()
	dir, entries := t.TempDir(), logtest.Tiny(0, 0, 2*ChunkSize)
	write(t, dir, 0, entries[:ChunkSize])
	logtest.Damage(t, path(dir, 0), func(b []byte) []byte {
		length := b[len(magic)+8+8:]
		binary.BigEndian.PutUint64(length, binary.BigEndian.Uint64(length)/2)
		return b
	})
	write(t, dir, 1, entries[ChunkSize:])
	if n := survivors(NewDir(dir), 0, entries, new(Buffer)); n != ChunkSize {
		t.Errorf("the seal lost %d entries of the chunk before it", ChunkSize-n)
	}
}

func TestAllReadersRefuseAWordThatALaterChunkAdds(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, ChunkSize)
	copy(entries, logtest.Mixed(3, 100))
	whole := packOf(t, entries, nil)
	short := *whole
	short.Words = whole.Words[:len(whole.Words)-wordLen]
	if _, err := short.Decode(new(Buffer)); err == nil {
		t.Error("the chunk was decoded without its last word")
	}
	if _, err := new(Walker).Walk(&short, func(*Run) error { return nil }); err == nil {
		t.Error("the chunk was walked without its last word")
	}

	// The second chunk adds the missing word.
	dir := t.TempDir()
	w, err := NewWriter(dir, 0)
	logtest.Must(t, err)
	logtest.Must(t, w.AddPacked(0, rootOfTiles(whole.Tiles), &short))
	logtest.Must(t, w.AddPacked(1, rootOfTiles(whole.Tiles), whole))
	logtest.Must(t, w.Commit())
	buf := new(Buffer)
	if NewDir(dir).Read(0, buf.Reset(ChunkSize), buf) == nil {
		t.Error("the chunk was read with a word of the next")
	}
	logtest.Must(t, NewDir(dir).Read(ChunkSize, buf.Reset(ChunkSize), buf))
	if !slices.EqualFunc(buf.Entries(), entries, bytes.Equal) {
		t.Error("the chunk that has all its words was not read true")
	}
}
