package logstore

import (
	"errors"
	"testing"

	"meridian.example/cadastre/internal/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
)

func TestFullDiskLosesNothing(t *testing.T) {
	dir, entries := t.TempDir(), logtest.Mixed(7, chunk+100)
	l := open(t, dir)
	l.stop() // Sealing is done by hand below.
	must(t, l.Append(entries[:chunk-50]))

	restore := testenv.LimitFiles(t, uint64(l.tails[0].end())+1000)
	err := l.Append(entries[chunk-50:])
	if restore(); err == nil || openCopy(t, dir).Size() != chunk-50 {
		t.Fatalf("part of a failed append stayed: %v", err)
	}
	must(t, l.Append(entries[l.Size():]))

	restore = testenv.LimitFiles(t, 1<<20)
	err = l.Seal()
	if restore(); err == nil {
		t.Fatal("sealing did not fail")
	}
	root := logtest.Root(entries)
	holds(t, l, entries, root)
	must(t, errors.Join(l.Seal(), l.Close()))
	holds(t, open(t, dir), entries, root)
}
