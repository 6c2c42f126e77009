package tiles

import (
	"bytes"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
)

type countedLog struct {
	logstore.Source
	reads atomic.Int64
}

func (l *countedLog) Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error) {
	l.reads.Add(1)
	return l.Source.Read(first, count, buf)
}

func TestBlockIsReadOnceForItsTilesAndIsNeverStale(t *testing.T) {
	log, err := logstore.Open(t.TempDir(), logstore.Options{})
	must(t, err)
	defer log.Close()
	counted := &countedLog{Source: log.Local()}
	c := NewClient(t.Context(), listen(t, Handler(counted, func() []byte { return nil })), http.DefaultClient)
	replace := func(entries [][]byte, read int) {
		t.Helper()
		must(t, log.Truncate(0))
		must(t, log.Append(entries))
		got, err := c.Read(0, read, new(segment.Buffer))
		if err != nil || !slices.EqualFunc(got, entries[:read], bytes.Equal) {
			t.Fatalf("the entries differ: %v", err)
		}
	}
	replace(logtest.Tiny(0, 0, 3*segment.BlockSize), 3*segment.BlockSize)
	if reads := counted.reads.Load(); reads != 3 {
		t.Errorf("three blocks took %d reads", reads)
	}
	replace(logtest.Tiny(1, 0, segment.BlockSize), segment.TileSize) // which stays in the cache
	replace(logtest.Tiny(2, 0, segment.BlockSize), segment.BlockSize)

	large := logtest.Tiny(3, 0, segment.BlockSize)
	for i := range large {
		large[i] = append(large[i], make([]byte, smallBlock/segment.BlockSize)...)
	}
	replace(large, segment.BlockSize)
}
