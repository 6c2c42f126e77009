package worker_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"meridian.example/cadastre/internal/store/archive"
)

func TestTheNewestStateFileOnAnyWorkerIsReadWhole(t *testing.T) {
	s := &scene{T: t}
	older, newer := t.TempDir(), t.TempDir()
	s.add(1, t.TempDir(), newer, older)
	if s.dial(t.Context()).NewestState() != nil {
		t.Error("disks without a state file offer one")
	}
	want := make([]byte, 9<<20+5)
	must(rand.NewChaCha8([32]byte{}).Read(want))
	must(0, os.WriteFile(archive.StatePath(newer), want, 0o644))
	must(0, os.WriteFile(archive.StatePath(older), []byte("old"), 0o644))
	must(0, os.Chtimes(archive.StatePath(older), time.Time{}, time.Unix(1, 0)))
	var got bytes.Buffer
	write := s.dial(t.Context()).NewestState()
	if err := write(t.Context(), &got); err != nil || !bytes.Equal(got.Bytes(), want) {
		t.Errorf("%d bytes came, which are not the %d of the file: %v", got.Len(), len(want), err)
	}
	s.machines[0].stop()
	if write(t.Context(), &got) == nil {
		t.Error("a lost worker gave its file")
	}
}
