package head

import (
	"errors"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// before returns the evidence of an epoch that opened on a floor, with these points.
func before(floor history, points ...history) *Evidence {
	ev := evidence().answer(25, floor.grow("true", 20))
	ev.Floor, ev.MayGiveUp = floor.tree(), true
	for _, p := range points {
		ev.Earlier = append(ev.Earlier, trust.RewindPoint{Tree: p.tree(), Record: 2})
	}
	return ev
}

// diskOf is a copy that lacks the entries [first, end), which are one subtree.
func diskOf(h history, first, end uint64) stitch.Source {
	s := stitch.NewSparse("backup")
	s.AddEntries(0, h[:first]...)
	if first < end {
		s.AddHash(stitch.Span{First: first, End: end}, h[first:end].tree().Root)
	}
	s.AddEntries(end, h[end:]...)
	return disk{s}
}

func wantRewinds(t *testing.T, ev *Evidence, want []uint64, sources ...stitch.Source) {
	t.Helper()
	cuts, err := Rewinds(*ev, stitch.NewPool(t.Context(), sources...))
	if err != nil || !slices.EqualFunc(cuts, want, func(c Cut, size uint64) bool { return c.RewindsTo == size }) {
		t.Errorf("the rewinds are %v (%v), want those to %v", cuts, err, want)
	}
}

func TestAMirrorThatWithholdsTheHashesAroundTheFloorHidesNoEarlierCopy(t *testing.T) {
	backup := founding.grow("true", 2)
	floor := backup.grow("true", 6)
	later := floor.grow("true", 8)
	ev := before(floor, backup).cosign(later, names(0, 25)).mirrors(later)
	cuts := Cuts(*ev, stitch.NewPool(t.Context(), diskOf(backup, 0, 0), receiptFor(later)))
	if len(cuts) != 2 || cuts[0].History() != backup.tree() || cuts[1].Tree != later.tree() {
		t.Errorf("the cuts are %v, want the backup's and the mirror's", cuts)
	}
}

func TestOnlyAHistoryThatContainsABackupHidesItsRewind(t *testing.T) {
	backup := founding.grow("true", 2)
	newer := backup.grow("true", 25)
	floor := newer.grow("true", 40)
	ev, sound := before(floor, backup, newer), diskOf(backup, 0, 0)
	junk := diskOf(history{}.grow("junk", 100), 0, 0)

	wantRewinds(t, ev, []uint64{30}, sound, diskOf(newer, 0, 0))
	wantRewinds(t, ev, []uint64{5}, sound, receiptFor(newer), junk)
	wantRewinds(t, ev, []uint64{30, 5}, sound, diskOf(newer, 0, 8))
	wantRewinds(t, ev, nil, sound, diskOf(floor, 0, 0))

	ev.Earlier[1].Witnesses = names(0, 10) // by what they retain, which an offline key cannot check
	wantRewinds(t, ev, []uint64{30, 5}, sound, diskOf(newer, 0, 0))
}

func TestTwoPointsThatConflictAllowNoRewind(t *testing.T) {
	backup := founding.grow("true", 10)
	floor := backup.grow("true", 40)
	for _, size := range []int{4, 10, 20} {
		fork := founding.grow("fork", size)
		ev, pool := before(floor, backup, fork), poolOf(t, backup, fork)
		if _, err := Rewinds(*ev, pool); !errors.As(err, new(*RivalPasts)) || len(Cuts(*ev, pool)) > 0 {
			t.Errorf("with a fork of %d entries: %v", len(fork), err)
		}
	}
}

func TestABackupFromJustAfterAHoleIsOffered(t *testing.T) {
	backup := founding.grow("true", 1030)
	ev := before(backup.grow("true", 40), backup)
	pool := stitch.NewPool(t.Context(), diskOf(backup, 512, 1024))
	pool.GivenUp = merkle.Holes{{Level: 9, N: 1, Hash: backup[512:1024].tree().Root}}
	if cuts, err := Rewinds(*ev, pool); len(cuts) != 1 {
		t.Errorf("the rewinds are %v (%v)", cuts, err)
	}
}
