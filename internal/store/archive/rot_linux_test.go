package archive

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/testenv"
)

// It is not parallel, since it counts what the process reads from disks.
func TestTheDailyCheckReadsTheDiskAndNotItsCache(t *testing.T) {
	if testenv.RanApart(t) {
		return
	}
	readsDisk := func(read func()) bool {
		var before, after syscall.Rusage
		must(t, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
		read()
		must(t, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
		return after.Inblock > before.Inblock
	}
	written, _ := history(t)
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(written.Dir)))
	pack, err := os.Open(filepath.Join(DocumentDir(dir), document.PackName(0)))
	must(t, err)
	defer pack.Close()
	durable.Sync(pack)
	durable.DropCachedIn(DocumentDir(dir))
	if !readsDisk(func() { _, _ = os.ReadFile(pack.Name()) }) {
		t.Skip("the temporary directory is not on a disk whose reads are counted") // Many systems keep it in memory, which nothing installed can mend.
	}
	synctest.Test(t, func(t *testing.T) {
		a := open(t, dir, Options{})
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan struct{})
		go func() { a.Maintain(ctx); close(done) }()
		time.Sleep(time.Hour)
		if !readsDisk(func() { time.Sleep(checkEvery) }) {
			t.Error("a day passed with no read from the disk")
		}
		cancel()
		<-done
	})
}
