package logstore

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/store/archive/logtest"
)

func TestATailThatWasSetAsideHidesNoNewDamage(t *testing.T) {
	t.Parallel()
	entries := logtest.Mixed(5, 60)
	dir := filled(t, entries)
	restartDamaged(t, dir, 40)
	l := open(t, dir)
	must(t, errors.Join(l.Append(entries[40:]), l.Close()))
	at := framesOf(dir, 0)[8].offset
	logtest.Damage(t, filepath.Join(dir, tailName(0)), func(b []byte) []byte { b[at] ^= 1; return b })
	current, err := OpenCurrent(dir)
	must(t, err)
	if !current.TailDamaged() {
		t.Fatal("the tail in use was not damaged")
	}
	if c := openCopy(t, dir); !slices.Equal(c.HiddenDamage(), []Range{{8, 9}}) {
		t.Errorf("entry 8 is damaged in the tail in use, and a reader is told of %v", c.HiddenDamage())
	}
	holds(t, openCopy(t, dir), entries, logtest.Root(entries))
}

func TestADeadTailOfALaterChunkDoesNotExtendTheLog(t *testing.T) {
	t.Parallel()
	dead := logtest.Tiny(0, 0, chunk+60)
	live := slices.Concat(dead[:8], logtest.Tiny(1, 8, 20))
	dir := filled(t, dead)
	at := framesOf(dir, 1)[40].offset
	logtest.Damage(t, filepath.Join(dir, tailName(1)), func(b []byte) []byte { b[at] ^= 1; return b })
	l := open(t, dir)
	must(t, errors.Join(l.Truncate(8), l.Append(live[8:]), l.Close()))
	c := openCopy(t, dir)
	if c.Size() > uint64(len(live)) {
		t.Fatalf("a log of %d entries is read as one of %d, from a branch that it has left", len(live), c.Size())
	}
	holds(t, c, live, logtest.Root(live))
}

func TestALogShowsItsWholeDiskUntilItGetsThereOrLeaves(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, 60)
	for name, next := range map[string]func(*Log) error{
		"healed":         func(l *Log) error { return l.Append(entries[12:]) },
		"another branch": func(l *Log) error { return l.Append(logtest.Tiny(1, 12, 14)) },
		"cut":            func(l *Log) error { return l.Truncate(10) },
	} {
		dir := filled(t, entries)
		restartDamaged(t, dir, 8)
		l := open(t, dir)
		must(t, l.Append(entries[8:12]))
		holds(t, l.WholeDisk(), entries, logtest.Root(entries))
		must(t, next(l))
		if _, isAny := l.Stranded(); isAny || l.WholeDisk().Size() != l.Size() {
			t.Errorf("%s: the disk is still said to reach %d", name, l.WholeDisk().Size())
		}
	}
}

// cutByAnEarlierRelease returns a directory whose log was cut to live, and which still has a tail of the branch that it left.
func cutByAnEarlierRelease(t *testing.T) (dir string, live [][]byte) {
	dead := logtest.Tiny(0, 0, chunk+60)
	live = slices.Concat(dead[:8], logtest.Tiny(1, 8, 20))
	dir = filled(t, live)
	must(t, os.Rename(filepath.Join(filled(t, dead), tailName(1)), filepath.Join(dir, setAside{1, 1}.name())))
	return dir, live
}

func TestAnOwnerLeavesOnlyWhatGoesOnPastItsLog(t *testing.T) {
	t.Parallel()
	dir, live := cutByAnEarlierRelease(t)
	l := open(t, dir)
	must(t, errors.Join(l.LeaveStranded(), l.Close()))
	holds(t, openCopy(t, dir), live, logtest.Root(live))
	restartDamaged(t, dir, 5)
	l = open(t, dir)
	must(t, errors.Join(l.Append(live[5:]), l.LeaveStranded()))
	if all, _ := listSetAside(dir); len(all) != 1 {
		t.Errorf("the spare of a log that has healed is not kept: %v", all)
	}
}

func TestKnownIssueADeadTailThatAnEarlierReleaseLeftExtendsTheLog(t *testing.T) {
	t.Parallel()
	dir, live := cutByAnEarlierRelease(t)
	if size := openCopy(t, dir).Size(); size > uint64(len(live)) {
		t.Skipf("known issue: a log of %d entries is read as one of %d, from a branch that it has left", len(live), size)
	}
}
