package segment

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
)

func TestAChunkThatIsWrittenBeforeItsWordsAreKnownReadsBack(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	entries, random := logtest.Mixed(1, 2*ChunkSize), rand.NewChaCha8([32]byte{})
	for i := 0; i < ChunkSize; i += 2 {
		entries[i] = make([]byte, 5*maxUnwritten/ChunkSize)
		_, _ = random.Read(entries[i])
	}
	read := func(first uint64, count int, buf *Buffer) ([][]byte, error) {
		if buf.Limit > 0 {
			return nil, ErrLimit
		}
		return entries[first:][:count], nil
	}
	held, unheld, err := Hold(read, 0, ChunkSize, 1)
	logtest.Must(t, err)
	dir := t.TempDir()
	w, err := NewWriter(dir, 0)
	logtest.Must(t, err)
	defer w.Abort()
	root, err := w.AddUnheld(0, held, unheld, nil)
	_, after := w.Add(1, entries[ChunkSize:], nil)
	logtest.Must(t, errors.Join(err, after, w.Commit()))
	if want := merkle.RootOf(entries[:ChunkSize], 0, nil); root != want || unheld.RootOf(held, 0, nil) != want {
		t.Error("the root differs")
	}
	for chunk := range uint64(2) {
		got := make([][]byte, ChunkSize)
		logtest.Must(t, errors.Join(NewDir(dir).CheckLength(chunk), NewDir(dir).Read(chunk*ChunkSize, got, new(Buffer))))
		if !slices.EqualFunc(got, entries[chunk*ChunkSize:][:ChunkSize], bytes.Equal) {
			t.Errorf("chunk %d differs", chunk)
		}
	}
}
