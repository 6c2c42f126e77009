package archive

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
)

const tailStart = 2 * segment.ChunkSize

// eachHole runs test on a log of two chunks and a tail, with each size and place of hole.
func eachHole(t *testing.T, test func(t *testing.T, entries [][]byte, hole merkle.Subtree)) {
	t.Helper()
	entries := logtest.Tiny(0, 0, tailStart+700)
	for _, r := range [][2]uint64{{7, 8}, {2048, 4096}, {segment.ChunkSize, tailStart}, {0, tailStart}, {tailStart + 256, tailStart + 512}} {
		t.Run(fmt.Sprint(r), func(t *testing.T) {
			t.Parallel()
			hole, _ := merkle.SubtreeOf(r[0], r[1], logtest.Root(entries[r[0]:r[1]]))
			test(t, entries, hole)
		})
	}
}

// withLog returns a closed archive of the chain's last epoch that has the entries, but for those in holes.
func withLog(t *testing.T, chain *trust.Chain, entries [][]byte, holes ...merkle.Subtree) string {
	t.Helper()
	a := open(t, t.TempDir(), Options{})
	must(t, errors.Join(a.Log.AppendAround(entries, holes), a.PutRecords(chain.Files()), a.PutCheckpoint(cosigned(chain, treeOf(entries))), a.Close()))
	return a.Dir
}

// checkWhole checks that the archive is complete by itself, with these entries and holes.
func checkWhole(t *testing.T, a *Archive, entries [][]byte, holes ...merkle.Subtree) {
	t.Helper()
	_, err := a.Check(t.Context(), 0)
	must(t, errors.Join(err, a.SetCopies(nil), a.Close()))
	a = open(t, a.Dir, Options{Trust: founded(t)})
	got, err := a.Log.Read(0, len(entries), new(segment.Buffer))
	must(t, err)
	want := slices.Clone(entries)
	merkle.Holes(holes).Clear(want, 0)
	if !slices.EqualFunc(got, want, bytes.Equal) || !slices.Equal(a.Log.Holes(), holes) {
		t.Fatalf("the entries differ, or the holes: %v", a.Log.Holes())
	}
}

func TestASeedWithAHoleThatNobodyGaveUpIsRefused(t *testing.T) {
	t.Parallel()
	eachHole(t, func(t *testing.T, entries [][]byte, hole merkle.Subtree) {
		_, err := Open(t.TempDir(), Options{Trust: founded(t), Seed: withLog(t, founded(t), entries, hole)})
		if err == nil || !strings.Contains(err.Error(), "no recovery gave them up") {
			t.Errorf("got %v", err)
		}
		a := open(t, t.TempDir(), Options{Seed: withLog(t, recovered(t, treeOf(entries[:len(entries)-1]), hole), entries, hole)})
		checkWhole(t, a, entries, hole)
	})
}

func TestAHoleThatNobodyGaveUpIsNotCompleteUntilFilled(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	eachHole(t, func(t *testing.T, entries [][]byte, hole merkle.Subtree) {
		a := open(t, withLog(t, founded(t), entries, hole), Options{Trust: founded(t)})
		if _, err := a.Check(t.Context(), 0); !errors.Is(err, logstore.ErrUnavailable) || a.Log.Size() != uint64(len(entries)) {
			t.Fatalf("with no other copy, the check gave %v and left %d entries", err, a.Log.Size())
		}
		a.SetPeers([]string{serve(t, open(t, withLog(t, founded(t), entries), Options{}))}, nil)
		checkWhole(t, a, entries)
	})
}

func TestARebuiltTreeFileKeepsTheHoles(t *testing.T) {
	t.Parallel()
	eachHole(t, func(t *testing.T, entries [][]byte, hole merkle.Subtree) {
		dir := withLog(t, recovered(t, treeOf(entries[:len(entries)-1]), hole), entries, hole)
		logtest.Flip(t, filepath.Join(LogDir(dir), "tree"), 0.5)
		checkWhole(t, open(t, dir, Options{Trust: founded(t)}), entries, hole)
	})
}

func TestADamagedRecordCostsTheLogNothing(t *testing.T) {
	t.Parallel()
	eachHole(t, func(t *testing.T, entries [][]byte, hole merkle.Subtree) {
		chain := recovered(t, treeOf(entries[:len(entries)-1]), hole)
		dir := withLog(t, chain, entries, hole)
		must(t, PutRecord(dir, 2, []byte("junk")))
		a := open(t, dir, Options{Trust: founded(t)})
		_, _ = a.Check(t.Context(), 0)
		must(t, a.PutRecords(chain.Files()))
		checkWhole(t, a, entries, hole)
	})
}

func TestANodeThatLostWhatARecoveryGivesUpBecomesComplete(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, tailStart+700)
	hole, _ := merkle.SubtreeOf(0, tailStart, logtest.Root(entries[:tailStart]))
	dir := withLog(t, founded(t), entries)
	must(t, os.Remove(filepath.Join(LogDir(dir), segment.Name(0))))
	a := open(t, dir, Options{Trust: founded(t)})
	must(t, a.PutRecords(recovered(t, treeOf(entries[:len(entries)-1]), hole).Files()))
	checkWhole(t, a, entries, hole)
}

func TestANodeThatHasWhatARecoveryGivesUpKeepsIt(t *testing.T) {
	t.Parallel()
	eachHole(t, func(t *testing.T, entries [][]byte, hole merkle.Subtree) {
		dir := withLog(t, recovered(t, treeOf(entries[:len(entries)-1]), hole), entries)
		logtest.Flip(t, filepath.Join(LogDir(dir), "tree"), 0.5)
		checkWhole(t, open(t, dir, Options{Trust: founded(t)}), entries)
	})
}
