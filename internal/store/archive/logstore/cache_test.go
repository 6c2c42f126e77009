package logstore

import (
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestABurstOfColdHashesReadsFewTilesAtOnce(t *testing.T) {
	const callers = 48
	var reading atomic.Int32
	var tooMany atomic.Bool
	dir := filled(t, logtest.Tiny(0, 0, chunk+1))
	// With the files emptied, each read of a tile stops here to look for another copy.
	l, err := Open(dir, Options{Logger: slog.New(slog.DiscardHandler), Directories: func() []*Copy {
		if reading.Add(1) > callers/4 {
			tooMany.Store(true)
		}
		time.Sleep(20 * time.Millisecond)
		reading.Add(-1)
		return nil
	}})
	must(t, err)
	defer l.Close()
	_, err = l.Hash(segment.TileLevel, 0)
	must(t, err)
	must(t, filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return err
		}
		return os.Truncate(path, 0)
	}))
	var burst sync.WaitGroup
	for tile := range uint64(callers) {
		burst.Go(func() {
			if _, err := l.Local().Hash(0, tile*segment.TileSize); err == nil {
				t.Errorf("tile %d was not read from the disk", tile)
			}
		})
	}
	if burst.Wait(); tooMany.Load() {
		t.Errorf("over %d tiles were in memory at once", callers/4)
	}
}
