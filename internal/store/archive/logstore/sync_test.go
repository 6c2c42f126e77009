package logstore

import (
	"testing"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive/logtest"
)

// It counts the whole process's syncs, so it is not parallel.
func TestRepeatedSyncDoesNotWaitForTheDiskAgain(t *testing.T) {
	l := open(t, t.TempDir())
	entries := logtest.Mixed(5, 20)
	for _, batch := range [][][]byte{entries[:10], entries[10:]} {
		must(t, l.Append(batch))
		before := durable.Syncs()
		l.Sync()
		l.Sync()
		if n := durable.Syncs() - before; n != 1 {
			t.Errorf("%d syncs for one append", n)
		}
	}
}
