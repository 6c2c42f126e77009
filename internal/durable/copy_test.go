package durable

import (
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
