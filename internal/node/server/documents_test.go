package server_test

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

func TestAPackIsStreamedAndNotHeldInMemory(t *testing.T) {
	testenv.Slow(t)
	const count = 48 // of 1 MiB, which is more than the sockets hold
	a := must(archive.Open(t.TempDir(), archive.Options{}))
	defer a.Close()
	data := make(entry.Document, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	batch, hash := a.Documents.NewBatch(), data.Hash()
	for i := range uint64(count) {
		batch.Add(document.Key{Index: i, Hash: hash}, data)
	}
	naming := entry.Change{Op: &entry.AddEvidence{Range: number.IPv4.All(), Document: hash}}
	logtest.Must(t, errors.Join(batch.Flush(), a.Log.Append(slices.Repeat([][]byte{naming.Bytes()}, count))))

	files := a.Handler(func(sig.PublicKey) bool { return true })
	var running atomic.Int64
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	s := server.New(servertest.New(t), server.Config{Logger: slog.New(slog.DiscardHandler)})
	s.HandleDisk("/", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		running.Add(1)
		defer running.Add(-1)
		files.ServeHTTP(w, r)
	}))
	go func() { _ = s.Serve(t.Context(), ln) }()

	c := must(archive.OpenCopy(t.Context(), "http://"+ln.Addr().String(), trusttest.Key("operator")))
	received := 0
	logtest.Must(t, c.ScanDocuments(0, count, func(document.Key, []byte) {
		if received == 0 && running.Load() == 0 {
			t.Error("the whole reply was built before any of it was sent")
		}
		received++
	}))
	if received != count {
		t.Errorf("%d documents of %d arrived", received, count)
	}
}
