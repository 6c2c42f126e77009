package consensus

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTheRaftLogOfEveryReleaseStillOpens(t *testing.T) {
	paths, _ := filepath.Glob("../../../e2e/formats/testdata/*/replica/raft/wal")
	if len(paths) == 0 {
		t.Fatal("there is no data set")
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		header, _, _ := cutBlock(data)
		records, ignored, err := decodeWAL(data, [32]byte(header[len(header)-32:]))
		if err != nil || ignored != 0 || len(records) < 2 {
			t.Errorf("%s gives %d records, and %d bytes over: %v", path, len(records), ignored, err)
		}
	}
}
