package provenlog

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestAStitchedChunkThatWasDamagedSinceIsStitchedAgain(t *testing.T) {
	t.Parallel()
	whole, head, entries := twoChunks(t)
	l, kept := prove(t, head, nil, damagedAt(t, whole, 0.2, 0.8), damagedAt(t, whole, 0.3, 0.7)), t.TempDir()
	l.Repairs = NewRepairs(kept)
	readAll(t, l, true)
	l.Repairs.Flush()
	path := filepath.Join(kept, segment.Name(0))
	sound, err := os.ReadFile(path)
	must(t, err)
	for _, at := range []int{len(sound) / 4, len(sound) * 9 / 10} {
		logtest.Damage(t, path, func([]byte) []byte {
			b := slices.Clone(sound)
			b[at] ^= 1
			return b
		})
		dir := t.TempDir()
		must(t, l.Deliver(t.Context(), l.Repaired(), dir))
		for first := 0; first < len(entries); first += stitch.ChunkSize {
			got := make([][]byte, stitch.ChunkSize)
			err := segment.NewDir(dir).Read(uint64(first), got, new(segment.Buffer))
			if err != nil || !slices.EqualFunc(got, entries[first:][:stitch.ChunkSize], slices.Equal) {
				t.Errorf("with byte %d flipped, the chunk at %d was not delivered true: %v", at, first, err)
			}
		}
	}
}

func TestASecondReadingLeavesNothingOpenInTheRepairs(t *testing.T) {
	t.Parallel()
	whole, head, _ := twoChunks(t)
	l, kept := prove(t, head, nil, damagedAt(t, whole, 0.2, 0.8), damagedAt(t, whole, 0.3, 0.7)), t.TempDir()
	l.Repairs = NewRepairs(kept)
	readAll(t, l.Again(), true)
	if files, err := os.ReadDir(kept); err != nil || len(files) > 0 {
		t.Errorf("it left %v: %v", files, err)
	}
}
