package durable

import (
	"errors"
	"io"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/testenv"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func content(t *testing.T, path string) string {
	t.Helper()
	b, err := os.ReadFile(path)
	must(t, err)
	return string(b)
}

func TestFailedFsyncIsNeverSurvived(t *testing.T) {
	if os.Getenv("DURABLE_TEST_CHILD") != "" {
		_, pipe, err := os.Pipe() // A pipe cannot be synced.
		must(t, err)
		Sync(pipe)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), "DURABLE_TEST_CHILD=1")
	if exit, ok := errors.AsType[*exec.ExitError](child.Run()); !ok || exit.ExitCode() != ExitStatus {
		t.Fatalf("the process ended with %v, want status %d", child.ProcessState, ExitStatus)
	}
}

func TestAStalledLogDoesNotKeepAProcessAliveAfterAFailedFsync(t *testing.T) {
	testenv.Slow(t)
	if os.Getenv("DURABLE_TEST_CHILD") != "" {
		_, pipe, err := os.Pipe()
		must(t, err)
		_, unread := io.Pipe()
		log.SetOutput(unread) // which slog's default logger writes to
		Sync(pipe)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=1m")
	child.Env = append(os.Environ(), "DURABLE_TEST_CHILD=1")
	if exit, ok := errors.AsType[*exec.ExitError](child.Run()); !ok || exit.ExitCode() != ExitStatus {
		t.Fatalf("the process ended with %v, want status %d", child.ProcessState, ExitStatus)
	}
}

func TestAReportedFsyncFailureLeavesTheOldFile(t *testing.T) {
	path, broken := filepath.Join(t.TempDir(), "file"), errors.New("the disk failed")
	must(t, Reporting.WriteFile(path, []byte("old"), 0o600))
	err := Policy(func(*os.File) error { return broken }).WriteFile(path, []byte("new"), 0o600)
	if files, _ := os.ReadDir(filepath.Dir(path)); !errors.Is(err, broken) || len(files) != 1 || content(t, path) != "old" {
		t.Fatalf("got %v, %d files and %q", err, len(files), content(t, path))
	}
}

func TestUnfinishedWriteLeavesTheOldFile(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "file")
	must(t, WriteFile(path, []byte("old"), 0o600))
	f, err := Create(path, 0o600)
	must(t, err)
	_, err = f.WriteString("half of the n")
	must(t, errors.Join(err, f.Close(), RemoveTemps(dir)))
	if files, _ := os.ReadDir(dir); len(files) != 1 || content(t, path) != "old" {
		t.Fatalf("after a crash there are %d files, and the file holds %q", len(files), content(t, path))
	}
}

func TestOneFileOfManyCannotFailUnnoticed(t *testing.T) {
	dir, text := t.TempDir(), func() []byte { return []byte("new") }
	must(t, os.MkdirAll(filepath.Join(dir, "b", "in the way"), 0o700))
	err := Reporting.WriteFiles(dir, map[string]func() []byte{"a": text, "b": text, "c": text}, 0o600)
	if files, _ := os.ReadDir(dir); err == nil || len(files) != 3 || content(t, filepath.Join(dir, "c")) != "new" {
		t.Fatalf("got %v, and %d files", err, len(files))
	}
}

func TestChangesDoNotReachOtherHardLinks(t *testing.T) {
	dir := t.TempDir()
	original, replaced, unshared := filepath.Join(dir, "a"), filepath.Join(dir, "b"), filepath.Join(dir, "c")
	must(t, errors.Join(WriteFile(original, []byte("true"), 0o600), WriteFile(replaced, []byte("stale"), 0o600)))
	must(t, errors.Join(Link(original, replaced), Link(original, unshared)))
	if !os.SameFile(stat(original), stat(replaced)) {
		t.Fatal("Link over an existing file did not share storage")
	}
	must(t, errors.Join(WriteFile(replaced, []byte("new"), 0o600), Unshare(unshared), os.WriteFile(unshared, []byte("edit"), 0o600)))
	if got := content(t, original); got != "true" {
		t.Fatalf("the original now holds %q", got)
	}
}

func TestTwoWritersCannotShareADirectory(t *testing.T) {
	dir := t.TempDir()
	lock, err := Lock(dir)
	must(t, err)
	if _, err := Lock(dir); err == nil {
		t.Fatal("the directory was locked twice")
	}
	must(t, lock.Close())
	lock, err = Lock(dir)
	must(t, err)
	must(t, lock.Close())
}

func TestFlippedBitIsNotTakenForAnotherVersion(t *testing.T) {
	want := Stamp("thing 1")
	if !OtherStamp([]byte(Stamp("thing 2")+"body"), want) || OtherStamp([]byte(want), want) {
		t.Fatal("versions are not told apart")
	}
	for bit := range 8 * len(want) {
		b := []byte(want)
		if b[bit/8] ^= 1 << (bit % 8); OtherStamp(b, want) {
			t.Fatalf("%q passed for another version", b)
		}
	}
}

func TestAFailedWriteNamesTheFileThatWasAskedFor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "absent", "receipt")
	if err := WriteFile(path, nil, 0o600); !errors.Is(err, fs.ErrNotExist) || !strings.Contains(err.Error(), path) {
		t.Errorf("got %v", err)
	}
}
