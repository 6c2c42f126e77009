package archive

import (
	"os"
	"path/filepath"
	"testing"
)

func TestASourceThatWasOutOfReachOnceIsOpenedAgain(t *testing.T) {
	t.Parallel()
	old, keys := history(t)
	mount := filepath.Join(t.TempDir(), "mount")
	a := open(t, t.TempDir(), Options{})
	must(t, a.SetCopies([]string{mount}))
	must(t, a.Log.Adopt(skeleton(t, old, old.Log.Size())))
	maintain(t, a, func() bool { return a.Incomplete() > 0 })
	if _, err := a.Document(keys[0]); err == nil {
		t.Fatal("a document came from a directory that is not there")
	}

	must(t, os.Symlink(old.Dir, mount))
	if _, err := a.Document(keys[0]); err != nil {
		t.Errorf("once the directory is there: %v", err)
	}
	maintain(t, a, func() bool { return holds(a, keys[1]) })
}
