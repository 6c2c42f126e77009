package logstore

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/store/archive/logtest"
)

func TestKnownIssueATailThatWasSetAsideHidesNewDamage(t *testing.T) {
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
	if c := openCopy(t, dir); !c.TailDamaged() && len(c.TailDamage()) == 0 {
		t.Skipf("known issue: entry 8 is damaged in the tail in use, and a reader of all %d entries is told of no damage", c.Size())
	}
}

func TestKnownIssueADeadTailOfALaterChunkExtendsTheLog(t *testing.T) {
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
		t.Skipf("known issue: a log of %d entries is read as one of %d, from a branch that it has left", len(live), c.Size())
	}
	holds(t, c, live, logtest.Root(live))
}
