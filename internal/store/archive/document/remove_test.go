package document

import (
	"bytes"
	"errors"
	"os"
	"sync"
	"testing"

	"meridian.example/cadastre/internal/store/archive/logtest"
)

// Writers wait for the pack's lock, so the work under it must not grow with the pack.
func TestErasingASmallDocumentDoesNotRewriteItsPack(t *testing.T) {
	dir, large := t.TempDir(), docOf(2, bytes.Repeat([]byte{2}, 1<<20))
	s := open(t, dir, doc(1), large, doc(3), doc(4))
	before := s.dir.Stat(0)
	must(t, errors.Join(s.Erase(doc(1).Key), s.Erase(doc(3).Key), s.Truncate(4), s.Tidy(0), s.Put(doc(5))))
	if !os.SameFile(before, s.dir.Stat(0)) {
		t.Error("the pack was written again")
	}
	if onDisk(t, dir, doc(1)) || onDisk(t, dir, doc(3)) || onDisk(t, dir, doc(4)) || held(NewDir(dir), large, doc(5)) != 2 {
		t.Error("a removed document is on the disk, or another is not")
	}
}

func TestErasingDoesNotReachAHardLinkedCopy(t *testing.T) {
	dir, shared := t.TempDir(), t.TempDir()
	s := open(t, dir, doc(1))
	must(t, errors.Join(os.Link(packPath(dir, 0), packPath(shared, 0)), s.Erase(doc(1).Key)))
	if onDisk(t, dir, doc(1)) || held(NewDir(shared), doc(1)) != 1 {
		t.Error("the two copies were not kept apart")
	}
}

func TestErasedDocumentDoesNotSurviveInDamage(t *testing.T) {
	dir := t.TempDir()
	open(t, dir, doc(1), doc(2), doc(3))
	breakHeads(t, dir, doc(1))
	s := open(t, dir)
	must(t, s.Erase(doc(1).Key))
	if onDisk(t, dir, doc(1)) {
		t.Error("it survives behind a damaged head")
	}
	// A crash may store the blank head and not the zeros.
	logtest.Damage(t, packPath(dir, 0), func(b []byte) []byte { return appendFrame(b, Document{blank, doc(4).Data}) })
	must(t, s.Tidy(0))
	if onDisk(t, dir, doc(4)) || held(s, doc(2), doc(3)) != 2 {
		t.Error("it survives behind a blank head, or others are gone")
	}
}

func TestListAloneDeletesNothing(t *testing.T) {
	dir, seed := t.TempDir(), t.TempDir()
	must(t, open(t, seed).Erase(doc(1).Key))
	s := open(t, dir, doc(1))
	must(t, errors.Join(s.Merge(seed, 1<<20), s.Tidy(0), s.rewrite(0)))
	if held(s, doc(1)) != 0 {
		t.Error("a listed document is served")
	}
	must(t, s.Release(doc(1).Key))
	if held(open(t, dir), doc(1)) != 1 {
		t.Error("a list deleted the document")
	}
}

func TestRewriteLosesNoPutAndUndoesNoErasure(t *testing.T) {
	const count = 40
	dir := t.TempDir()
	s := open(t, dir, doc(0))
	var wg sync.WaitGroup
	done := make(chan struct{})
	wg.Go(func() {
		defer close(done)
		for i := 1; i < count; i += 2 {
			if err := errors.Join(s.Put(doc(i), doc(i+1)), s.Erase(doc(i).Key)); err != nil {
				t.Error(err)
			}
		}
	})
	for running := true; running; {
		select {
		case <-done:
			running = false
		default:
			must(t, s.rewrite(0))
		}
	}
	wg.Wait()
	for i := 1; i < count; i += 2 {
		if onDisk(t, dir, doc(i)) || held(NewDir(dir), doc(i+1)) != 1 || held(s, doc(i+1)) != 1 {
			t.Errorf("document %d is back, or the next is lost", i)
		}
	}
}
