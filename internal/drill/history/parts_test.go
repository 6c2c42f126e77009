package history

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

func TestPartsJoinIntoOneHistoryWithoutSharingSegments(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	// This shape reaches a second segment with the fewest changes.
	o, log := Options{Changes: 560_000, Attack: "imported", Seed: 5}, progress.New(io.Discard)
	dirs := []Dir{Dir(t.TempDir()), Dir(t.TempDir())}
	for i, dir := range dirs {
		_, err := GeneratePart(t.Context(), dir, o, Part{i + 1, 2}, log)
		must(t, err)
	}
	if _, err := Join(t.Context(), dirs[0], log); err == nil || !strings.Contains(err.Error(), "summary of part 2") {
		t.Fatalf("joining without a summary: %v", err)
	}
	must(t, os.Link(dirs[0].summary(1), dirs[1].summary(1)))
	must(t, os.Link(dirs[1].summary(2), dirs[0].summary(2)))

	var joined []*Expected
	for i, dir := range dirs {
		e, err := Join(t.Context(), dir, log)
		must(t, err)
		e.Sources[0].Altered = nil // only its owner knows of the damaged chunk
		joined = append(joined, e)
		held, err := filepath.Glob(filepath.Join(archive.LogDir(dir.Copy("mirror0")), "*.seg"))
		if len(held) != 1 || filepath.Base(held[0]) != segment.Name(uint64(i)) {
			t.Errorf("part %d holds %v (%v)", i+1, held, err)
		}
	}
	if !reflect.DeepEqual(joined[0], joined[1]) {
		t.Error("the two machines expect different things")
	}
	// A witness checks each proof, so its disk is right if it could be filled at all.
	notes := [2][]byte{archive.ReadCheckpoint(dirs[0].Copy("mirror0")), archive.ReadCheckpoint(dirs[1].Copy("mirror0"))}
	if len(notes[0]) == 0 || !bytes.Equal(notes[0], notes[1]) {
		t.Error("the two machines have different checkpoints")
	}
}
