package saved

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/reference"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trie"
)

// With so little memory allowed, a state of a few hundred kilobytes counts as large.
func init() {
	before := debug.SetMemoryLimit(4 << 20)
	memory.Allowed()
	debug.SetMemoryLimit(before)
}

// withMarks adds the marks from first up to end to a progress's state. Their keys are spread evenly.
func withMarks(s *Progress, first, end uint64) *Progress {
	result := *s.Replay
	txn := result.State.Begin()
	for n := first; n < end; n++ {
		hash := entry.Hash(sha256.Sum256(fmt.Append(nil, n)))
		txn.PutMark(rules.Mark{Kind: 1, Holder: sha256.Sum256(hash[:]), Hash: hash})
	}
	result.State = txn.Commit()
	return &Progress{Replay: &result}
}

func rewrite(t *testing.T, s *Progress, dir, name string) *Progress {
	t.Helper()
	if err := s.Write(dir, name); err != nil {
		t.Fatal(err)
	}
	read, err := Read(dir, name)
	if err != nil || read.Replay.State.Root() != s.Replay.State.Root() {
		t.Fatalf("%s is not read as it was written: %v", name, err)
	}
	return read
}

func largeProgress(t *testing.T) (*Progress, string) {
	empty, err := replay.Replay(t.Context(), replay.Log{Epochs: []rules.Epoch{{Version: rules.Version}}}, replay.Options{})
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	return rewrite(t, withMarks(&Progress{Replay: empty}, 0, 5000), dir, workdir.ProgressFile), dir
}

func TestLargeStatesShareOneReferenceUntilItSparesLittle(t *testing.T) {
	s, dir := largeProgress(t)
	first, whole := reference.List(dir), Bytes(dir)
	rewrite(t, withMarks(s, 5000, 5100), dir, workdir.UnruledFile)
	if info, _ := os.Stat(filepath.Join(dir, workdir.UnruledFile)); len(reference.List(dir)) != 1 || uint64(info.Size()) > whole/4 {
		t.Fatalf("a second state takes %d bytes of %d, with the references %v", info.Size(), whole, reference.List(dir))
	}
	s = rewrite(t, rewrite(t, withMarks(s, 5000, 40000), dir, workdir.ProgressFile), dir, workdir.ProgressFile)
	if _, err := Read(dir, workdir.UnruledFile); err != nil || len(reference.List(dir)) != 2 {
		t.Fatalf("once one state has moved far on, the references are %v: %v", reference.List(dir), err)
	}
	rewrite(t, s, dir, workdir.UnruledFile)
	if now := reference.List(dir); len(now) != 1 || slices.Equal(now, first) {
		t.Errorf("once both have, they are %v, and were %v", now, first)
	}
}

func TestALostOrDamagedReferenceIsDamagedProgress(t *testing.T) {
	s, dir := largeProgress(t)
	if err := os.Remove(filepath.Join(dir, reference.List(dir)[0])); err != nil {
		t.Fatal(err)
	}
	if _, err := Read(dir, workdir.ProgressFile); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("without its reference, reading gives %v", err)
	}
	rewrite(t, s, dir, workdir.ProgressFile) // a process that has the state still open mends that
	if err := os.Truncate(filepath.Join(dir, reference.List(dir)[0]), 1000); err != nil {
		t.Fatal(err)
	}
	if _, err := Read(dir, workdir.ProgressFile); err == nil {
		t.Error("a reference that is cut short is believed")
	}
}

func TestProgressInAnotherFolderKeepsItsReference(t *testing.T) {
	_, dir := largeProgress(t)
	kept := t.TempDir()
	err := errors.Join(linkReference(dir, kept), os.Link(filepath.Join(dir, workdir.ProgressFile), filepath.Join(kept, workdir.ProgressFile)), os.RemoveAll(dir))
	if _, unread := Read(kept, workdir.ProgressFile); err != nil || unread != nil {
		t.Error(err, unread)
	}
}

// Opening a state reads a few of its keys, and damage there must not end the program either.
func TestDamageAnywhereInAStateIsAnErrorOfReading(t *testing.T) {
	_, dir := largeProgress(t)
	path := filepath.Join(dir, reference.List(dir)[0])
	whole, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	const page = 4096
	for start := 0; start < len(whole); start += page {
		damaged := slices.Clone(whole)
		for i := start; i < min(start+page, len(whole)); i++ {
			damaged[i] ^= 1
		}
		if err := os.WriteFile(path, damaged, 0o644); err != nil {
			t.Fatal(err)
		}
		if _, err := Read(dir, workdir.ProgressFile); !errors.Is(err, trie.ErrStorage) {
			t.Fatalf("with the page at %d damaged, reading gives %v", start, err)
		}
	}
}
