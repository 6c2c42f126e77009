package archive

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

func TestACompleteArchiveKeepsNoFileOfItsSourcesOpen(t *testing.T) {
	t.Parallel()
	old, _ := history(t)
	seed := t.TempDir()
	source, err := filepath.EvalSymlinks(old.Dir)
	must(t, err)
	must(t, WriteSeed(seed, inEpoch(t, 2, Seed{Skeleton: skeleton(t, old, old.Log.Size()), Copies: []string{source}})))
	must(t, old.Close())
	holdsSource := func() bool {
		runtime.GC()
		files, _ := filepath.Glob("/proc/self/fd/*")
		for _, file := range files {
			if name, _ := os.Readlink(file); strings.HasPrefix(name, source+"/") {
				return true
			}
		}
		return false
	}
	a := open(t, t.TempDir(), Options{Seed: seed})
	_, err = a.Log.Entry(10)
	if must(t, err); !holdsSource() {
		t.Fatal("it has read from its source, and has no file of it open")
	}
	maintain(t, a, func() bool { return a.Complete() && !holdsSource() })
}
