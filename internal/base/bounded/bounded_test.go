package bounded

import (
	"os"
	"path/filepath"
	"testing"
)

func TestNothingPastTheLimitIsRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte("1234"), 0o600); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadFile(path, 4); err != nil || string(got) != "1234" {
		t.Errorf("at the limit: %q, %v", got, err)
	}
	for _, path := range []string{path, "/dev/zero"} {
		if got, err := ReadFile(path, 3); err == nil || got != nil {
			t.Errorf("%s: %q, %v", path, got, err)
		}
	}
}
