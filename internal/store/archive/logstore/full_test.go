package logstore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

func TestFullDiskLosesNothing(t *testing.T) {
	if testenv.RanApart(t) {
		return
	}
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

func TestAnAppendThatMeetsAFullDiskLeavesTheSegmentAsItWas(t *testing.T) {
	if testenv.RanApart(t) {
		return
	}
	entries := logtest.Tiny(1, 0, 2*chunk+5)
	dir := filled(t, entries[:chunk+5])
	l, path := open(t, dir), filepath.Join(dir, segment.Name(0))
	l.stop() // Sealing is done by hand below.
	before, err := os.ReadFile(path)
	must(t, errors.Join(err, l.Append(entries[chunk+5:])))

	restore := testenv.LimitFiles(t, uint64(len(before))+10_000)
	err = l.Seal()
	restore()
	if after, _ := os.ReadFile(path); err == nil || !bytes.Equal(after, before) {
		t.Fatalf("the segment went from %d to %d bytes (%v)", len(before), len(after), err)
	}
	must(t, errors.Join(l.Seal(), l.Close()))
	holds(t, open(t, dir), entries, logtest.Root(entries))
}

func TestDamagedTailOnAFullDiskOpensShorter(t *testing.T) {
	if testenv.RanApart(t) {
		return
	}
	entries := logtest.Mixed(5, 500)
	dir := filled(t, entries)
	l := open(t, dir)
	_, err := l.tails[0].file.WriteAt([]byte("rot"), l.tails[0].ends[250]+frameLen)
	must(t, errors.Join(err, l.Close()))

	restore := testenv.LimitFiles(t, 0)
	l = open(t, dir)
	restore()
	holds(t, l, entries[:250], logtest.Root(entries[:250]))
	must(t, errors.Join(l.Append(entries[250:251]), l.Close()))
	holds(t, open(t, dir), entries[:251], logtest.Root(entries[:251]))
	_, err = os.Stat(filepath.Join(dir, tailName(0)+damagedSuffix))
	must(t, err)
}
