package tail

import (
	"os"
	"path/filepath"
)

// New returns the tail that has these entries from index first on.
func New(first uint64, entries [][]byte) *Tail {
	return &Tail{Version: version, First: first, Entries: entries}
}

// Exists reports whether a directory has a tail.
func Exists(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, file))
	return err == nil
}
