package server_test

import (
	"log/slog"
	"net"
	"net/http"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
)

func TestStoredChunksAreServedWithoutRoomInMemory(t *testing.T) {
	dir := t.TempDir()
	w := must(segment.NewWriter(dir, 0))
	root := must(w.Add(0, logtest.Mixed(1, segment.ChunkSize), nil))
	logtest.Must(t, w.Commit())
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	s := server.New(servertest.New(t), server.Config{Logger: slog.New(slog.DiscardHandler), Limits: server.Limits{Memory: 1}})
	s.HandleStored(dir)
	go func() { _ = s.Serve(t.Context(), ln) }()

	node := stored.Node("http://"+ln.Addr().String(), http.DefaultClient)
	fetcher := stored.NewFetcher([]*stored.Source{node}, func(uint64) (merkle.Hash, bool) { return root, true })
	isTrue := func(p *segment.Packed, _ entry.Hash) bool {
		return p.ProveTiles(must(p.Decode(new(segment.Buffer))), root)
	}
	for chunk, want := range []bool{true, false} {
		if got := fetcher.Offer(t.Context(), uint64(chunk)*segment.Chunks, isTrue); got != want {
			t.Errorf("segment %d is served: %v", chunk, got)
		}
	}
}
