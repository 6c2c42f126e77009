package saved

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestDroppingStopoversLeavesATrusteesOwnFiles(t *testing.T) {
	dir, own := t.TempDir(), []string{"stopover-65536.copy", "stopover-notes.txt"}
	for _, name := range append(own, stopoverName(65536), stopoverName(131072)+secondSuffix) {
		if err := os.WriteFile(filepath.Join(dir, name), nil, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	err := new(Progress).dropStopovers(dir)
	var left []string
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		left = append(left, file.Name())
	}
	if err != nil || !slices.Equal(left, own) {
		t.Errorf("it leaves %v: %v", left, err)
	}
}
