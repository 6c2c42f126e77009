package logstore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// restartDamaged flips a bit of one entry in the first tail, and opens and closes the log.
func restartDamaged(t *testing.T, dir string, index int) {
	t.Helper()
	at := framesOf(dir, 0)[index].offset
	logtest.Damage(t, filepath.Join(dir, tailName(0)), func(b []byte) []byte { b[at] ^= 1; return b })
	must(t, open(t, dir).Close())
}

func TestARestartHidesNoEntryFromACopy(t *testing.T) {
	t.Parallel()
	entries := logtest.Mixed(1, 60)
	dir := filled(t, entries)
	for _, index := range []int{40, 20, 8} { // Each cut leaves a shorter file to set aside.
		restartDamaged(t, dir, index)
	}
	c := openCopy(t, dir)
	got, _ := c.Read(0, len(entries), new(segment.Buffer))
	for i := range entries {
		if i != 40 && !bytes.Equal(got[i], entries[i]) {
			t.Fatalf("entry %d is on the disk, and was not read", i)
		}
	}
	if damage := c.TailDamage(); !slices.Equal(damage, []Range{{40, 41}}) {
		t.Errorf("the damage is %v, want entry 40", damage)
	}
	current, err := OpenCurrent(dir)
	must(t, err)
	holds(t, current, entries[:8], logtest.Root(entries[:8]))
}

func TestATailThatWasSetAsideWholeIsRead(t *testing.T) {
	t.Parallel()
	entries := logtest.Mixed(2, 60)
	dir := filled(t, entries)
	for range 2 {
		logtest.Damage(t, filepath.Join(dir, tailName(0)), func(b []byte) []byte { b[20] ^= 1; return b })
		l := open(t, dir)
		holds(t, openCopy(t, dir), entries, logtest.Root(entries))
		must(t, errors.Join(l.Append(entries[:5]), l.Close()))
	}
}

func TestABranchThatWasSetAsideDoesNotExtendTheLog(t *testing.T) {
	t.Parallel()
	dead := logtest.Tiny(0, 0, 60)
	live := slices.Concat(dead[:8], logtest.Tiny(1, 8, chunk))
	dir := filled(t, dead)
	restartDamaged(t, dir, 8)
	l := open(t, dir)
	must(t, l.Append(live[8:20]))
	holds(t, openCopy(t, dir), live[:20], logtest.Root(live[:20]))
	must(t, errors.Join(l.Append(live[20:]), l.Close(), os.Remove(filepath.Join(dir, treeName))))
	holds(t, openCopy(t, dir), live, logtest.Root(live))
	if kept, _ := listSetAside(dir); len(kept) != 1 {
		t.Error("the only copy of the other branch was removed")
	}
}

func TestLogsThatAreEachDamagedElsewhereHealEachOther(t *testing.T) {
	t.Parallel()
	entries := logtest.Mixed(3, 60)
	root := logtest.Root(entries)
	var logs []*Log
	for _, index := range []int{8, 30} {
		dir := filled(t, entries)
		restartDamaged(t, dir, index)
		logs = append(logs, open(t, dir))
	}
	older := struct{ Source }{logs[0].Local()} // which shows nothing behind its damage
	if logs[1].CatchUp(older, 60, root, nil) == nil || logs[1].Size() != 30 {
		t.Fatal("a damaged entry was taken back")
	}
	for i, l := range logs {
		must(t, l.CatchUp(logs[1-i].Local(), 60, root, nil))
		holds(t, l, entries, root)
	}
}

func TestSealingFreesTheRoomOfWhatWasSetAside(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, chunk)
	dir := filled(t, entries[:60])
	restartDamaged(t, dir, 30)
	restartDamaged(t, dir, 8)
	l := open(t, dir)
	must(t, errors.Join(l.Append(entries[8:]), l.Close()))
	if kept, _ := listSetAside(dir); len(kept) > 0 {
		t.Errorf("%v outlived the sealing of their entries", kept)
	}
}

func TestTooManySetAsideAreUnread(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, 5)
	dir := filled(t, entries)
	for n := range uint64(2 * maxTails) {
		must(t, os.WriteFile(filepath.Join(dir, setAside{0, n + 1}.name()), nil, 0o644))
	}
	c := openCopy(t, dir)
	holds(t, c, entries, logtest.Root(entries))
	if !errors.Is(errors.Join(c.TailErrors()...), ErrTailLimit) {
		t.Error("files were left out, and nothing says so")
	}
}

func TestLogsWhoseDamageInterleavesHealEachOther(t *testing.T) {
	t.Parallel()
	entries := logtest.Mixed(4, 60)
	root := logtest.Root(entries)
	var logs []*Log
	for _, damaged := range [][2]int{{8, 40}, {20, 50}} {
		dir := filled(t, entries)
		at := framesOf(dir, 0)[damaged[1]].offset
		logtest.Damage(t, filepath.Join(dir, tailName(0)), func(b []byte) []byte { b[at] ^= 1; return b })
		restartDamaged(t, dir, damaged[0])
		logs = append(logs, open(t, dir))
	}
	for i := range 8 {
		_ = logs[i%2].CatchUp(logs[1-i%2].Local(), 60, root, nil) // The sizes tell.
	}
	for _, l := range logs {
		if l.Size() < 60 {
			t.Fatalf("a log stays at %d of 60 entries, though the two disks hold them all", l.Size())
		}
		holds(t, l, entries, root)
	}
}
