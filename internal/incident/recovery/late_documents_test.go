package recovery

import (
	"errors"
	"os"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
)

// Either reads all that the seed holds, so to do it for each batch takes n × n time.
func TestASeedIsOpenedAndSummedOnceForAllItsLateDocuments(t *testing.T) {
	dir := directory(t.TempDir())
	if err := errors.Join(archive.Create(dir.path(workdir.SeedDir)), dir.write(sumsFile, nil)); err != nil {
		t.Fatal(err)
	}
	isSummed := func() bool {
		sums, _ := os.ReadFile(dir.path(sumsFile))
		return strings.Contains(string(sums), document.PackName(0))
	}
	late, stores := &lateDocuments{dir: dir}, map[*document.Store]bool{}
	for index := range uint64(3) {
		doc := entry.NewDocument([]byte("evidence"))
		if err := late.put([]document.Document{{Key: document.Key{Index: index, Hash: doc.Hash()}, Data: doc}}); err != nil || isSummed() {
			t.Fatalf("after batch %d the pack is summed: %t, %v", index, isSummed(), err)
		}
		stores[late.store] = true
	}
	if err := late.close(); err != nil || !isSummed() || len(stores) != 1 {
		t.Errorf("it was opened %d times, and is summed: %t, %v", len(stores), isSummed(), err)
	}
}
