package rehearsal

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

func TestOnlyAWholeSegmentWithTheMirrorsChunksIsLinked(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	own, mirrors := t.TempDir(), t.TempDir()
	add := func(dir string, chunk uint64, entry string) {
		err := segment.Append(dir, chunk, func(w *segment.Writer) error {
			_, err := w.Add(chunk, slices.Repeat([][]byte{[]byte(entry)}, segment.ChunkSize), nil)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	wantLinked := func(want bool, when string) {
		freed, err := linkCopies(own, mirrors, time.Now().Add(time.Hour))
		_, notLink := os.Readlink(filepath.Join(own, "000000.seg"))
		if err != nil || freed > 0 != want || notLink == nil != want {
			t.Fatalf("%s, it frees %d bytes (%v)", when, freed, err)
		}
	}
	for chunk := range uint64(segment.Chunks) {
		wantLinked(false, "with a chunk to come")
		add(mirrors, chunk, "true")
		add(own, chunk, []string{"other", "true"}[min(chunk, 1)])
	}
	wantLinked(false, "with another chunk")
	add(own, 0, "true")
	wantLinked(true, "with all the chunks")
}
