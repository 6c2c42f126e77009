package logstore

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

func TestLogWithAbsentSegmentsGrowsAndIsFilledIn(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	entries := logtest.Tiny(0, 0, segment.Size+3*chunk+50)
	head := len(entries) - chunk
	peer, headRoot, root := filled(t, entries[:head]), logtest.Root(entries[:head]), logtest.Root(entries)

	dir := t.TempDir()
	s, err := SkeletonOf(openCopy(t, peer), uint64(head), nil)
	must(t, errors.Join(err, s.Write(dir)))
	l := open(t, dir)
	must(t, errors.Join(l.Append(entries[head:]), l.Seal()))
	proof, err := l.ProveConsistency(uint64(head), l.Size())
	must(t, errors.Join(err, tlog.CheckTree(proof, int64(len(entries)), root, int64(head), headRoot)))
	if _, err := l.Entry(5); !errors.Is(err, ErrUnavailable) || !slices.Equal(l.Absent(), []uint64{0, 1}) {
		t.Fatalf("segments %v are absent, and an entry in one gave %v", l.Absent(), err)
	}
	must(t, l.Close())

	l = open(t, dir, peer)
	must(t, errors.Join(l.Check(t.Context(), 0, nil), l.Check(t.Context(), 1, nil), l.Close()))
	holds(t, openCopy(t, dir), entries, root)

	// A log too far behind to copy every entry jumps, and keeps what it had.
	behind := open(t, filled(t, entries[:100]))
	must(t, behind.CatchUp(openCopy(t, dir), uint64(len(entries)), root, nil))
	if have, _ := behind.Root(behind.Size()); have != root || !slices.Equal(behind.Absent(), []uint64{1}) {
		t.Fatalf("after a jump to size %d, segments %v are absent", behind.Size(), behind.Absent())
	}
}

func TestCatchUpTakesNothingUnproven(t *testing.T) {
	t.Parallel()
	entries := logtest.Mixed(6, chunk+10)
	good, root := filled(t, entries), logtest.Root(entries)
	flipped := clone(t, good)
	logtest.Flip(t, filepath.Join(flipped, segment.Name(0)), 0.5)
	for _, liar := range []string{flipped, filled(t, logtest.Tiny(0, 0, chunk+10)), filled(t, entries[:9])} {
		l := open(t, t.TempDir())
		if err := l.CatchUp(openCopy(t, liar), chunk+10, root, nil); err == nil || l.Size() != 0 {
			t.Fatalf("took %d entries from a bad source: %v", l.Size(), err)
		}
	}
	forked := open(t, filled(t, logtest.Tiny(0, 0, 3)))
	if err := forked.CatchUp(openCopy(t, good), chunk+10, root, nil); !errors.Is(err, ErrDiverged) || forked.Size() != 3 {
		t.Fatalf("a log on another branch now has size %d: %v", forked.Size(), err)
	}
}

func TestLogWithHolesStillGrowsAndProves(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	entries := logtest.Tiny(0, 0, 5*chunk+600)
	holed, root := slices.Clone(entries), logtest.Root(entries)
	var holes merkle.Holes
	for _, h := range []merkle.Subtree{{Level: 0, N: 7}, {Level: 10, N: 3}, {Level: 3, N: chunk/8 - 1}, {Level: 17, N: 1}, {Level: 9, N: 5 * chunk / 512}, {Level: 3, N: (5*chunk + 592) / 8}} {
		h.Hash = logtest.Root(entries[h.First():h.End()])
		clear(holed[h.First():h.End()])
		holes = append(holes, h)
	}
	dir := t.TempDir()
	l := open(t, dir)
	must(t, errors.Join(l.AppendAround(holed, holes), l.Close()))
	l = open(t, dir)
	holds(t, l, holed, root)
	holds(t, openCopy(t, dir), holed, root)
	must(t, l.Check(t.Context(), 0, nil))
	for _, index := range []uint64{6, 8, 3071, chunk - 9, 4 * chunk, 5*chunk + 591} {
		proof, err := l.ProveInclusion(index, l.Size())
		must(t, errors.Join(err, tlog.CheckRecord(proof, int64(l.Size()), root, int64(index), tlog.RecordHash(entries[index]))))
	}
	_, noEntry := l.Entry(7)
	_, noProof := l.ProveInclusion(2*chunk+1, l.Size())
	if !errors.Is(noEntry, merkle.ErrHole) || !errors.Is(noProof, merkle.ErrHole) || l.Absent() != nil {
		t.Fatalf("inside holes: %v, %v; absent: %v", noEntry, noProof, l.Absent())
	}
	follower := open(t, t.TempDir())
	must(t, follower.CatchUp(l, l.Size(), root, holes))
	holds(t, follower, holed, root)
}

// Sealing has three durable steps. A crash after any of them must lose nothing.
func TestCrashWhileSealingLosesNothing(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, chunk+5)
	sealed, root := filled(t, entries), logtest.Root(entries)
	for step := range 3 {
		dir := clone(t, sealed)
		must(t, writeTail(dir, 0, Skeleton{}.Root(), Skeleton{Tail: entries[:chunk]}))
		if step < 2 {
			must(t, writeTree(dir, nil, nil))
		}
		if step < 1 {
			must(t, os.Remove(filepath.Join(dir, segment.Name(0))))
		}
		holds(t, openCopy(t, dir), entries, root)
		l := open(t, dir)
		holds(t, l, entries, root)
		must(t, l.Close())
		holds(t, open(t, dir), entries, root)
	}
}

// BenchmarkLargeLog uses a log of 700 million entries whose old segments are absent.
func BenchmarkLargeLog(b *testing.B) {
	dir, r := b.TempDir(), rand.NewChaCha8([32]byte{})
	s := Skeleton{Chunks: make([]merkle.Hash, 700_000_000/chunk), Tail: logtest.Mixed(1, chunk-1)}
	for i := range s.Chunks {
		_, _ = r.Read(s.Chunks[i][:])
	}
	must(b, s.Write(dir))
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			must(b, open(b, dir).Close())
		}
	})
	l := open(b, dir)
	b.Run("prove", func(b *testing.B) {
		for b.Loop() {
			_, err := l.ProveConsistency(l.Size()-2001, l.Size())
			must(b, err)
		}
	})
	b.Run("append 2000 and sync", func(b *testing.B) {
		for b.Loop() {
			must(b, l.Append(s.Tail[:2000]))
			l.Sync()
		}
	})
}
