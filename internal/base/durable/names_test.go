package durable

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
)

// Unix gives what these tests ask for nothing. Package interop/wine runs them for Windows.

func held(t *testing.T, path string) *os.File {
	must(t, WriteFile(path, []byte("old"), 0o644))
	f, _, err := OpenRegular(path)
	must(t, err)
	return f
}

func wantOld(t *testing.T, f *os.File) {
	t.Helper()
	if got, err := io.ReadAll(f); string(got) != "old" || f.Close() != nil {
		t.Errorf("the open file has %q, %v", got, err)
	}
}

// emptied returns a directory of which nothing may be left but its name.
func emptied(t *testing.T) string {
	dir := t.TempDir()
	t.Cleanup(func() {
		if left, err := os.ReadDir(dir); len(left) > 0 || err != nil {
			t.Errorf("left behind: %v, %v", left, err)
		}
		must(t, RemoveAll(filepath.Dir(dir))) // The testing package's way fails under Wine 8.
	})
	return dir
}

func TestOpenFileIsReplaced(t *testing.T) {
	path := filepath.Join(emptied(t), "file")
	f := held(t, path)
	must(t, WriteFile(path, []byte("new"), 0o644))
	if got := content(t, path); got != "new" {
		t.Errorf("the name leads to %q", got)
	}
	wantOld(t, f)
	must(t, Remove(path))
}

func TestOpenFileDoesNotKeepItsFolder(t *testing.T) {
	top := filepath.Join(emptied(t), "a")
	must(t, MkdirAll(filepath.Join(top, "b"), 0o755))
	f := held(t, filepath.Join(top, "b", "file"))
	must(t, RemoveAll(top))
	must(t, RemoveAll(top))
	wantOld(t, f)
}

func TestOpenFileWithNoNameLeavesNothing(t *testing.T) {
	f, err := CreateUnnamed(emptied(t))
	must(t, err)
	_, err = f.WriteAt([]byte("old"), 0)
	must(t, err)
	wantOld(t, f)
}

func TestOpenFileIsLockedByOneAtATimeAndCanStillBeWritten(t *testing.T) {
	path := filepath.Join(emptied(t), "count")
	var writers sync.WaitGroup
	for range 16 {
		writers.Go(func() {
			lock, err := LockFile(path)
			if err != nil {
				t.Error(err)
				return
			}
			defer lock.Close()
			count, err := ReadFile(path)
			if err == nil {
				err = os.WriteFile(path, append(count, 'I'), 0o644)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	if got := content(t, path); len(got) != 16 {
		t.Errorf("16 writers left %q", got)
	}
	must(t, Remove(path))
}

func TestOpenFilesShareALockThatKeepsOutOnlyOneWhoIsAlone(t *testing.T) {
	dir := emptied(t)
	wantLocked := func(take func(string) (io.Closer, error), while string) {
		t.Helper()
		if _, err := take(dir); !errors.Is(err, ErrLocked) {
			t.Fatalf("while %s, the result is %v", while, err)
		}
	}
	first, err := LockShared(dir)
	must(t, err)
	second, err := LockShared(dir)
	must(t, err)
	wantLocked(Lock, "two share it")
	must(t, first.Close())
	wantLocked(Lock, "the second still has it")
	third, err := LockShared(dir)
	must(t, err)
	must(t, errors.Join(second.Close(), third.Close()))
	only, err := Lock(dir)
	must(t, err)
	wantLocked(LockShared, "one has it alone")
	wantLocked(LockShared, "one has it alone, and another has tried")
	must(t, only.Close())
}
