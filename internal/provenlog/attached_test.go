package provenlog_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// attach serves a log as a worker serves its disk, and counts the requests for entries.
func attach(t *testing.T, log [][]byte, reads *atomic.Int64) archive.Attached {
	a, err := archive.Open(t.TempDir(), archive.Options{})
	logtest.Must(t, err)
	logtest.Must(t, a.Log.Append(log))
	logtest.Must(t, a.Log.Seal())
	logtest.Must(t, a.Close())
	disk := archive.AttachedHandler(a.Dir)
	worker := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/entries/") {
			reads.Add(1)
		}
		disk.ServeHTTP(w, r)
	}))
	t.Cleanup(worker.Close)
	return archive.Attached{Name: worker.URL, URL: worker.URL, Client: worker.Client()}
}

func TestBisectingATrueCopyOnAWorkerFetchesNoEntries(t *testing.T) {
	const size = segment.ChunkSize + 1000
	log := logtest.Tiny(0, 0, size+50)
	rewrittenAt := func(index int) [][]byte {
		return slices.Concat(log[:index], logtest.Tiny(1, index, index+1), log[index+1:])
	}
	copies := []struct {
		log    [][]byte
		agreed uint64
		read   bool
	}{
		{log, size, true}, // The head is proven from this one.
		{log, size, false},
		{log[:size-7], size - 7, false},
		{rewrittenAt(size - 1), size - 1, true},
		{rewrittenAt(5), 5, true},
	}
	var sources provenlog.Sources
	reads := make([]atomic.Int64, len(copies))
	for i, c := range copies {
		sources.Attached = append(sources.Attached, attach(t, c.log, &reads[i]))
	}
	tree := sources.OpenAround(t.Context(), nil).Prove(checkpoint.Tree{Size: size, Root: logtest.Root(log[:size])}, nil).Tree
	for i, c := range copies {
		if d := tree.Departure(i); d.Agreed != c.agreed || !d.Exact || reads[i].Load() > 0 != c.read {
			t.Errorf("copy %d agrees for %d entries, but got %+v after %d reads", i, c.agreed, d, reads[i].Load())
		}
	}
}
