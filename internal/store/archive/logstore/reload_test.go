package logstore

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

func TestRepairThatMeetsAFullDiskLeavesTheLogOpen(t *testing.T) {
	if testenv.RanApart(t) {
		return
	}
	entries := logtest.Mixed(5, 500)
	good := filled(t, entries)
	dir := clone(t, good)
	l := open(t, dir, good)
	_, err := l.tails[0].file.WriteAt([]byte("rot"), l.tails[0].ends[250]+frameLen)
	must(t, err)
	restore := testenv.LimitFiles(t, 0)
	err = l.Check(t.Context(), 0, nil)
	if restore(); err == nil {
		t.Fatal("the repair did not fail")
	}
	holds(t, l, entries, logtest.Root(entries))
	must(t, errors.Join(l.Check(t.Context(), 0, nil), l.Close()))
	holds(t, open(t, dir), entries, logtest.Root(entries))
}

func TestLogThatFailsToLoadAgainIsLoadedOnceItCanBe(t *testing.T) {
	testenv.Slow(t)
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

// hooked is a source that calls a function before each read.
type hooked struct {
	Source
	before func()
}

func (h hooked) Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error) {
	h.before()
	return h.Source.Read(first, count, buf)
}

func TestCatchUpNeverTakesAnUnloadedLogForAnEmptyOne(t *testing.T) {
	t.Parallel()
	entries := logtest.Mixed(5, 600)
	src := open(t, filled(t, entries[:400]))
	dir := filled(t, entries)
	l := open(t, dir)
	away := filepath.Join(t.TempDir(), "away")
	must(t, os.Rename(dir, away))
	reload := func() error {
		l.files.Lock()
		defer l.files.Unlock()
		l.write.Lock()
		defer l.write.Unlock()
		return l.reload()
	}
	if reload() == nil {
		t.Fatal("it loaded from nowhere")
	}
	// The disk is well again while the entries are on their way.
	heal := sync.OnceFunc(func() { must(t, errors.Join(os.Rename(away, dir), reload())) })
	if err := l.CatchUp(hooked{src, heal}, 400, logtest.Root(entries[:400]), nil); err == nil || errors.Is(err, ErrDiverged) {
		t.Errorf("the catch-up ended with %v", err)
	}
	heal()
	holds(t, l, entries, logtest.Root(entries))
}
