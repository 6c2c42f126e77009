package mirror

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/internal/store/basestore/basetest"
	"meridian.example/cadastre/internal/store/densewire"
	"meridian.example/cadastre/internal/testenv"
)

func TestAMirrorWithABaseMakesAndServesItsDenseCache(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	f := setUp(t)
	f.save(logtest.Tiny(0, 0, segment.ChunkSize)...)
	folder := basestore.Folder(filepath.Join(f.config.Dir, basesDir))
	b := basetest.Make(t, folder, 5, 0)
	f.restart(func() { must(t, folder.AddVouches(basetest.Vouch(f.chain, b.ID(), 0, 1, 2))) })
	for f.mirror.dense.Pending() > 0 {
		time.Sleep(2 * time.Millisecond)
	}
	root, err := merkle.Root(f.leader.Log, segment.ChunkSize)
	must(t, err)
	client := densewire.NewClient(t.TempDir())
	client.Add(f.url, fetch.NewRoute(fetch.Share(t.Context()), http.DefaultClient))
	if client.Piece(t.Context(), 0, densewire.ListOfBase(b.ID()), b.PiecesOf(bases.State)[0]) == nil {
		t.Error("it does not give the base's state")
	}
	forms, err := densewire.ReadList(t.Context(), http.DefaultClient, f.url, densewire.ListOfChunk(0))
	if err != nil || len(forms) != 1 || forms[0].Plain != root {
		t.Errorf("for the log it lists %v: %v", forms, err)
	}
}
