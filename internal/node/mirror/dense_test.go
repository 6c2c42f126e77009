package mirror

import (
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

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
	f.save(slices.Repeat(logtest.Mixed(1, 64), segment.ChunkSize/64)...)
	folder := basestore.Folder(filepath.Join(f.config.Dir, basesDir))
	b := basetest.Make(t, folder, 5, 0)
	f.restart(func() { must(t, folder.AddVouches(basetest.Vouch(f.chain, b.ID(), 0, 1, 2))) })
	for f.mirror.dense.Pending() > 0 {
		time.Sleep(2 * time.Millisecond)
	}
	root, err := merkle.Root(f.leader.Log, segment.ChunkSize)
	must(t, err)
	if forms, err := densewire.ReadList(t.Context(), http.DefaultClient, f.url, densewire.ListOfBase(b.ID())); !fetch.IsAbsent(err) {
		t.Errorf("for a state of random bytes it lists %v: %v", forms, err)
	}
	forms, err := densewire.ReadList(t.Context(), http.DefaultClient, f.url, densewire.ListOfChunk(0))
	if err != nil || len(forms) != 1 || forms[0].Plain != root {
		t.Errorf("for the log it lists %v: %v", forms, err)
	}
}
