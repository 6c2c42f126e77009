package logstore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"meridian.example/cadastre/internal/archive/logtest"
)

func TestRepairThatMeetsAFullDiskLeavesTheLogOpen(t *testing.T) {
	entries := logtest.Mixed(5, 500)
	good := filled(t, entries)
	dir := clone(t, good)
	l := open(t, dir, good)
	_, err := l.tails[0].file.WriteAt([]byte("rot"), l.tails[0].ends[250]+frameLen)
	must(t, err)
	restore := limitFiles(t, 0)
	err = l.Check(t.Context(), 0, nil)
	if restore(); err == nil {
		t.Fatal("the repair did not fail")
	}
	holds(t, l, entries, logtest.Root(entries))
	must(t, errors.Join(l.Check(t.Context(), 0, nil), l.Close()))
	holds(t, open(t, dir), entries, logtest.Root(entries))
}

func TestLogThatFailsToLoadAgainIsLoadedOnceItCanBe(t *testing.T) {
	t.Parallel()
	entries := logtest.Mixed(5, 500)
	dir := filled(t, entries)
	l := open(t, dir)
	away := filepath.Join(t.TempDir(), "away")
	must(t, os.Rename(dir, away))
	l.files.Lock()
	l.write.Lock()
	err := l.reload()
	l.write.Unlock()
	l.files.Unlock()
	if err == nil || !l.Unloaded() {
		t.Fatalf("it loaded from nowhere: %v", err)
	}
	must(t, os.Rename(away, dir))
	for deadline := time.Now().Add(time.Minute); l.Unloaded() && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	holds(t, l, entries, logtest.Root(entries))
}
