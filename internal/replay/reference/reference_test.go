package reference

import (
	"os"
	"runtime"
	"testing"
)

func TestTheCollectorRemovesOnlyAFileThatNobodyCanKeep(t *testing.T) {
	dir := t.TempDir()
	create := func() (keep func() error, path string) {
		f, err := Create(dir)
		if err != nil {
			t.Fatal(err)
		}
		return f.Keep, f.file.Name()
	}
	keep, _ := create()
	_, dropped := create()
	for _, err := os.Stat(dropped); err == nil; _, err = os.Stat(dropped) {
		runtime.GC()
	}
	if err := keep(); err != nil || len(List(dir)) != 1 {
		t.Errorf("the files that are kept are %v: %v", List(dir), err)
	}
}
