package mirror

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// open makes record the newest epoch's, at the mirror too.
func (f *fixture) open(record *trust.Record) {
	f.t.Helper()
	f.chain = trusttest.Extend(f.t, f.chain, record)
	f.pusher = NewPusher(f.url, trusttest.Key(fmt.Sprint("log-", record.Epoch)), nil)
	_, err := f.pusher.post(f.t.Context(), "/epochs", record.Marshal())
	must(f.t, err)
}

// upkeep opens an epoch whose head is all of the leader's log.
func (f *fixture) upkeep() {
	f.t.Helper()
	record := trusttest.Recovery(f.chain.Current(), f.signed().Tree)
	record.Kind, record.Pool, record.StateRoot = trust.Upkeep, entry.Setup{}, trust.Hash{}
	f.open(record)
}

func (f *fixture) rewind(size uint64) error {
	_, err := f.pusher.post(f.t.Context(), rewindPath, fmt.Appendf(nil, "%s\n%d\n", f.chain.Current().Origin, size))
	return err
}

// abandon gives the mirror n entries that it does not cosign, and drops them at the leader.
func (f *fixture) abandon(n int) {
	f.t.Helper()
	size := f.leader.Log.Size()
	must(f.t, f.mirror.archive.Log.Append(logtest.Tiny(9, int(size), int(size)+n)))
}

func (f *fixture) branches() int {
	found, _ := filepath.Glob(filepath.Join(f.config.Dir, branchesDir, "*-before-epoch-*"))
	return len(found)
}

func TestUpkeepDoesNotLetTheLogKeyDropSavedEntries(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save(logtest.Tiny(0, 0, 600)...)
	f.save(logtest.Tiny(0, 600, 700)...) // The mirror is never told that this round was saved.
	cosigned := f.signed().Tree
	must(t, f.leader.Log.Append(logtest.Tiny(0, 700, 701)))
	f.upkeep()
	for range 2 {
		wantStatus(t, f.rewind(599), http.StatusForbidden)
		must(t, f.rewind(600))
		if !f.mirror.holds(cosigned) {
			t.Fatal("entries of the epoch's head were dropped")
		}
		f.restart(func() {})
	}
	f.save([]byte("the record"))
}

func TestRewindDropsNothingThatTheLeaderAlsoHas(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save([]byte("first"))
	entries := logtest.Tiny(0, 1, 1000)
	must(t, errors.Join(f.leader.Log.Append(entries), f.mirror.archive.Log.Append(entries)))
	must(t, f.rewind(1))
	if size := f.mirror.archive.Log.Size(); size != 1000 {
		t.Fatalf("the mirror has %d of 1000 true entries", size)
	}
	if f.save([]byte("last")); f.branches() > 0 {
		t.Fatal("true entries were set aside")
	}
}

func TestFailedRewindLeavesWhatWasCosigned(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save(logtest.Tiny(0, 0, 600)...)
	f.abandon(70_000)
	must(t, f.mirror.archive.Log.Seal())
	f.restart(func() { must(t, os.Remove(filepath.Join(archive.LogDir(f.config.Dir), "000000.seg"))) })
	if err := f.rewind(600); err == nil || f.mirror.archive.Log.Size() < 600 {
		t.Fatalf("the mirror holds %d entries after: %v", f.mirror.archive.Log.Size(), err)
	}
	// A cut that fails, as it does on a full disk, must not fill the disk further.
	f.mirror.mu.Lock()
	err := f.mirror.cut(600, false)
	f.mirror.mu.Unlock()
	if size := f.mirror.archive.Log.Size(); err == nil || size != 70_600 || f.branches() > 0 {
		t.Fatalf("the mirror holds %d entries and %d branches after: %v", size, f.branches(), err)
	}

	// A recovery's seed has what no peer can supply.
	f.open(trusttest.Recovery(f.chain.Current(), f.tree(600)))
	f.previous = nil
	must(t, f.rewind(600))
	f.save([]byte("the record"))
}

func TestDeadBranchesAreLimitedAndNeverPruned(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save([]byte("first"))
	for i := range maxBranches {
		must(t, os.MkdirAll(filepath.Join(f.config.Dir, branchesDir, fmt.Sprintf("%03d-before-epoch-1", i+1), "log"), 0o755))
	}
	f.abandon(1)
	if f.save([]byte("second")); f.branches() != maxBranches {
		t.Fatalf("there are %d branches in the epoch", f.branches())
	}
	f.abandon(1)
	f.recoverAt(2)
	if f.save([]byte("the record")); f.branches() != maxBranches+1 {
		t.Fatalf("there are %d branches", f.branches())
	}
}

func TestOnlyARulingGivesUpWhatWasSaved(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save(logtest.Tiny(0, 0, 600)...)
	f.save()
	saved := f.signed().Tree
	must(t, errors.Join(f.leader.Log.Truncate(300), f.leader.Log.Append(logtest.Tiny(1, 300, 700))))
	f.upkeep()
	_, err := f.try([]byte("the record of an upkeep that took a rewritten log"))
	wantStatus(t, err, http.StatusForbidden)
	f.previous = nil
	record := trusttest.Recovery(f.chain.Current(), f.signed().Tree)
	record.Pool, record.Abandoned = f.chain.Epoch(1).Record.Pool, []checkpoint.Tree{saved}
	f.open(record)
	f.save([]byte("the record"))
}

func TestSavedTreeThatEndsInAHoleStrandsNoMirror(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, 3000)
	for _, had := range []int{10, 1500} {
		f := setUp(t)
		f.save(entries[:had]...)
		f.save()
		must(t, f.leader.Log.Append(entries[had:]))
		f.recoverAt(3000, trust.Hole{First: 8, End: 16, Hash: logtest.Root(entries[8:16])}, trust.Hole{First: 1024, End: 2048, Hash: logtest.Root(entries[1024:2048])})
		f.save([]byte("the record"))
	}
}

func TestUpkeepSparesOnlyTheDocumentsOfSavedEntries(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	change, erased := f.evidence()
	f.save(change)
	must(t, f.leader.Documents.Erase(erased))
	change, data := logtest.Evidence(1)
	must(t, f.leader.Log.Append([][]byte{change}))
	f.restart(func() { f.config.Dir = t.TempDir() })
	f.upkeep()
	_, err := f.try([]byte("the record"))
	wantStatus(t, err, statusNeedsDocument)
	must(t, f.leader.Documents.Put(document.Document{Key: document.Key{Index: 1, Hash: data.Hash()}, Data: data}))
	f.save()
}

func TestUpkeepsHeadIsNotTakenForSaved(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save([]byte("saved"))
	_, err := f.try([]byte("cosigned by the mirror alone"))
	must(t, err)
	f.upkeep()
	f.restart(func() {})
	if saved := f.mirror.saved.Load(); saved != 1 {
		t.Fatalf("%d entries count as saved, not 1", saved)
	}
}
