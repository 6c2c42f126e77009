package sig_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/sig"
)

// What a reader can see at any moment is what a kill at that moment would leave.
func TestAKeyFileIsNeverSeenHalfWritten(t *testing.T) {
	const keys = 200
	dir := t.TempDir()
	for n := range keys {
		path := filepath.Join(dir, fmt.Sprint(n))
		written := make(chan error, 1)
		go func() { written <- sig.WriteKeyFile(path, sig.GenerateKey()) }()
		_, seen := sig.ReadKeyFile(path)
		for errors.Is(seen, fs.ErrNotExist) && len(written) == 0 {
			_, seen = sig.ReadKeyFile(path)
		}
		if err := <-written; err != nil || seen != nil && !errors.Is(seen, fs.ErrNotExist) {
			t.Fatal(err, seen)
		}
	}
	if files, _ := os.ReadDir(dir); len(files) != keys {
		t.Errorf("%d keys left %d files", keys, len(files))
	}
}
