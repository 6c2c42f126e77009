//go:build unix

package durable

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestCopyRefusesWhatCouldBlockOrNeverEnd(t *testing.T) {
	dir := t.TempDir()
	pipe, device, huge := filepath.Join(dir, "pipe"), filepath.Join(dir, "device"), filepath.Join(dir, "huge")
	for _, err := range []error{
		syscall.Mkfifo(pipe, 0o600), os.Symlink(os.DevNull, device), os.WriteFile(huge, nil, 0o600), os.Truncate(huge, 1<<20),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	to := filepath.Join(dir, "copy")
	for _, from := range []string{device, pipe} {
		if err := Copy(from, to); err == nil || !strings.Contains(err.Error(), "not a regular file") {
			t.Fatalf("copying %s gave %v", from, err)
		}
	}
	if err := CopyAtMost(huge, to, 1<<20-1); err == nil || !strings.Contains(err.Error(), "limit") {
		t.Errorf("copying a file past the limit gave %v", err)
	}
}

func TestCopyOfASparseFileHasTheSameBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	from, to := filepath.Join(t.TempDir(), "from"), filepath.Join(t.TempDir(), "to")
	for range 20 {
		want := make([]byte, 1+random.IntN(1<<18))
		f, err := os.Create(from)
		if err != nil {
			t.Fatal(err)
		}
		for range random.IntN(6) {
			at := random.IntN(len(want))
			want[at] = 1
			_, failed := f.WriteAt(want[at:at+1], int64(at))
			err = errors.Join(err, failed)
		}
		err = errors.Join(err, f.Truncate(int64(len(want))), f.Close(), Copy(from, to))
		if got, _ := os.ReadFile(to); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("the copy has %d bytes of %d, or other ones: %v", len(got), len(want), err)
		}
	}
}
