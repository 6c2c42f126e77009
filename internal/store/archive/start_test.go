package archive

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
)

// opening writes a seed with these entries and no checkpoint, as a founding does.
func opening(t *testing.T, chain *trust.Chain, entries [][]byte) string {
	t.Helper()
	dir := t.TempDir()
	must(t, WriteSeed(dir, Seed{Skeleton: logstore.Skeleton{Tail: entries}, Records: chain.Files(), Copies: []string{filepath.Join(dir, "gone")}}))
	must(t, os.WriteFile(StatePath(dir), []byte("a state"), 0o600))
	return dir
}

func foundingEntries(t *testing.T) [][]byte {
	t.Helper()
	record := founded(t).Current().Record
	return append(entry.EpochParts(record.Marshal()), entry.Seal(record.StateRoot))
}

// running returns a founding's seed, and a closed node that has saved more since.
func running(t *testing.T) (seed, dir string, entries [][]byte) {
	t.Helper()
	entries = foundingEntries(t)
	seed = opening(t, founded(t), entries)
	a := open(t, t.TempDir(), Options{Seed: seed})
	more := logtest.Tiny(0, 0, 5)
	entries = append(entries, more...)
	must(t, errors.Join(a.Log.Append(more), a.PutCheckpoint(cosigned(founded(t), treeOf(entries))), a.Close()))
	return seed, a.Dir, entries
}

func treeOf(entries [][]byte) checkpoint.Tree {
	return checkpoint.Tree{Size: uint64(len(entries)), Root: logtest.Root(entries)}
}

// restart opens dir with a seed, which may be refused, and returns the size of the log afterwards.
func restart(t *testing.T, dir, seed string) uint64 {
	t.Helper()
	if a, err := Open(dir, Options{Trust: founded(t), Seed: seed, Logger: slog.New(slog.DiscardHandler)}); err == nil {
		must(t, a.Close())
	}
	c, err := openDirectory(dir)
	must(t, err)
	return c.Log.Size()
}

func TestARecordInTheSeedDoesNotByItselfReplaceALog(t *testing.T) {
	t.Parallel()
	seed, dir, entries := running(t)
	signed := recovered(t, treeOf(entries)).Current().Record
	unsigned := *signed
	unsigned.Signatures = nil
	for name, record := range map[string][]byte{"junk": []byte("junk"), "unsigned": unsigned.Marshal(), "true, without its log": signed.Marshal()} {
		must(t, PutRecord(seed, 2, record))
		if size := restart(t, dir, seed); size != uint64(len(entries)) || len(ReadRecords(dir)) != 1 {
			t.Fatalf("a record that is %s left %d entries and %d records", name, size, len(ReadRecords(dir)))
		}
	}
}

func TestAJunkRecordOfItsOwnDoesNotHideARecoverysSeed(t *testing.T) {
	t.Parallel()
	_, dir, entries := running(t)
	must(t, PutRecord(dir, 2, []byte("junk")))
	kept := entries[:len(entries)-1]
	chain := recovered(t, treeOf(kept))
	seed := opening(t, chain, slices.Concat(kept, certificate.Entries(chain.Current().Record)))
	a := open(t, dir, Options{Trust: chain, Seed: seed})
	if !a.Seeded || a.Chain().Current().Number != 2 || a.Checkpoint() != nil || !slices.EqualFunc(a.Records(), chain.Files(), bytes.Equal) {
		t.Fatalf("the node stayed in epoch %d", a.Chain().Current().Number)
	}
}

func TestANodeThatLosesARecordIsNotCutBackToItsSeed(t *testing.T) {
	t.Parallel()
	for _, lost := range [][]string{{"epochs/000001.record"}, {"epochs/000001.record", checkpointName}, {checkpointName}} {
		seed, dir, entries := running(t)
		for _, name := range lost {
			must(t, os.Remove(filepath.Join(dir, name)))
		}
		if size := restart(t, dir, seed); size != uint64(len(entries)) || len(ReadRecords(dir)) != 1 {
			t.Errorf("without %v, %d entries and %d records are left", lost, size, len(ReadRecords(dir)))
		}
	}
}

func TestASeedThatWasCutShortIsRefused(t *testing.T) {
	t.Parallel()
	founding := foundingEntries(t)
	chain := recovered(t, treeOf(founding))
	recovery := slices.Concat(founding, certificate.Entries(chain.Current().Record))
	otherHead := slices.Clone(recovery)
	otherHead[0] = []byte("other")
	for _, seed := range []string{
		opening(t, founded(t), founding[:len(founding)-1]), opening(t, founded(t), nil),
		opening(t, chain, recovery[:len(recovery)-1]), opening(t, chain, otherHead),
	} {
		dir := t.TempDir()
		if _, err := Open(dir, Options{Trust: founded(t), Seed: seed}); err == nil || !strings.Contains(err.Error(), "copy it again") || !IsNew(dir) {
			t.Errorf("got %v", err)
		}
	}
}

func TestANodeThatStartedFromHalfASeedTakesTheWholeOne(t *testing.T) {
	t.Parallel()
	entries := foundingEntries(t)
	dir := opening(t, founded(t), entries[:len(entries)-1])
	if size := restart(t, dir, opening(t, founded(t), entries)); size != uint64(len(entries)) {
		t.Fatalf("it has %d entries of %d", size, len(entries))
	}
}

func TestANodeSharesItsStateFileWithNoSeed(t *testing.T) {
	t.Parallel()
	founding := foundingEntries(t)
	chain := recovered(t, treeOf(founding))
	seed, dir := opening(t, chain, slices.Concat(founding, certificate.Entries(chain.Current().Record))), t.TempDir()
	for _, start := range []string{"the first start", "a start with a link from before"} {
		restart(t, dir, seed)
		ours, err1 := os.Stat(StatePath(dir))
		theirs, err2 := os.Stat(StatePath(seed))
		if must(t, errors.Join(err1, err2)); os.SameFile(ours, theirs) {
			t.Errorf("after %s, the two are one file", start)
		}
		must(t, errors.Join(os.Remove(StatePath(dir)), os.Link(StatePath(seed), StatePath(dir))))
	}
}

// A failure here is a hang.
func TestAPipeInASeedHoldsNoNodeUp(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"state", quarantineName, copiesName, checkpointName, "documents/000000.pack", "documents/erased", "epochs/000002.record"} {
		seed := opening(t, founded(t), foundingEntries(t))
		path := filepath.Join(seed, name)
		must(t, errors.Join(os.RemoveAll(path), syscall.Mkfifo(path, 0o600)))
		restart(t, t.TempDir(), seed)
	}
}

func TestASeedsLogCountsPastItsCheckpointOnlyIfItContinuesIt(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, segment.ChunkSize+5)
	seed := withLog(t, founded(t), entries)
	must(t, PutCheckpoint(seed, cosigned(founded(t), treeOf(entries[:100]))))
	if size := restart(t, t.TempDir(), seed); size != uint64(len(entries)) {
		t.Errorf("%d of %d entries were taken", size, len(entries))
	}
	must(t, logstore.Skeleton{Chunks: []merkle.Hash{{1}}, Tail: entries[segment.ChunkSize:]}.Write(LogDir(seed)))
	a := open(t, t.TempDir(), Options{Seed: seed})
	if root, err := a.Log.Root(100); err != nil || root != treeOf(entries[:100]).Root {
		t.Errorf("with a false hash of its chunk, the log does not match its checkpoint: %v", err)
	}
}

func TestSeedWithNoCheckpointReplacesAnOlderEpochAndNeverItsOwn(t *testing.T) {
	t.Parallel()
	a, keys := history(t)
	head := skeleton(t, a, 11).Tail
	chain := recovered(t, treeOf(head))
	entries := append(head, certificate.Entries(chain.Current().Record)...)
	seed, size := opening(t, chain, entries), uint64(len(entries))
	must(t, a.Close())
	a = open(t, a.Dir, Options{Seed: seed})
	root, err := a.Log.Root(a.Log.Size())
	if err != nil || !a.Seeded || root != treeOf(entries).Root || !holds(a, keys[0]) || a.Checkpoint() != nil {
		t.Fatalf("the old epoch's branch or checkpoint survives: size %d, %v", a.Log.Size(), err)
	}
	must(t, errors.Join(a.Log.Append([][]byte{{9}}), a.Close()))
	if a = open(t, a.Dir, Options{Seed: seed}); a.Seeded || a.Log.Size() != size+1 {
		t.Fatalf("a restart with the same seed left %d entries", a.Log.Size())
	}
}

func TestAStartDoesNotWaitToCopyALargeStateThatTheNodeHasLoaded(t *testing.T) {
	t.Parallel()
	founding := foundingEntries(t)
	chain := recovered(t, treeOf(founding))
	seed := opening(t, chain, slices.Concat(founding, certificate.Entries(chain.Current().Record)))
	must(t, os.Truncate(StatePath(seed), quickCopy+1))
	for _, loaded := range []bool{true, false} {
		a := open(t, t.TempDir(), Options{Trust: chain, Seed: seed, StateLoaded: loaded})
		if _, err := os.Stat(StatePath(a.Dir)); !a.Seeded || (err != nil) != loaded {
			t.Errorf("loaded is %v, and its own file gives %v", loaded, err)
		}
	}
}

func TestASeedLeavesNothingOfTheOldEpochsIndex(t *testing.T) {
	t.Parallel()
	a, _ := history(t)
	head := skeleton(t, a, 11).Tail
	chain := recovered(t, treeOf(head))
	seed := opening(t, chain, append(head, certificate.Entries(chain.Current().Record)...))
	planted := filepath.Join(IndexDir(a.Dir), "000000.filter")
	must(t, errors.Join(a.Close(), os.Mkdir(IndexDir(a.Dir), 0o755), os.WriteFile(planted, nil, 0o644)))
	open(t, a.Dir, Options{Seed: seed})
	if _, err := os.Stat(planted); err == nil {
		t.Error("a filter that an intruder may have written is kept")
	}
}
