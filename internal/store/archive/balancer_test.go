package archive_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/internal/trusttest"
)

func TestAStoppedServerBehindABalancerHidesNothingOfACopy(t *testing.T) {
	chain, entries := trusttest.Found(t, trusttest.Founding(4, 3, 1)), logtest.Mixed(1, 1000)
	tree := checkpoint.Tree{Size: 1000, Root: logtest.Root(entries)}
	serve := func(entries [][]byte, note, record []byte) http.HandlerFunc {
		log, err := logstore.Open(t.TempDir(), logstore.Options{})
		logtest.Must(t, err)
		t.Cleanup(func() { logtest.Must(t, log.Close()) })
		logtest.Must(t, log.Append(entries))
		return func(w http.ResponseWriter, r *http.Request) {
			if record != nil && strings.HasPrefix(r.URL.Path, "/archive/") && strings.HasSuffix(r.URL.Path, "/1") {
				_, _ = w.Write(record)
				return
			}
			prefix := r.URL.Path[:1+strings.Index(r.URL.Path[1:], "/")] // the checkpoint is under /archive too
			http.StripPrefix(prefix, tiles.Handler(log.Local(), func() []byte { return note })).ServeHTTP(w, r)
		}
	}
	stopped, current := serve(entries[:10], nil, nil), serve(entries, trusttest.Sign(chain.Current(), tree).Bytes(), chain.Files()[0])
	var mu sync.Mutex
	asked := map[string]int{}
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if asked[r.URL.Path]++; asked[r.URL.Path]%3 == 0 {
			current(w, r)
		} else {
			stopped(w, r)
		}
	}))
	t.Cleanup(front.Close)
	c, err := archive.OpenCopy(t.Context(), front.URL, nil)
	logtest.Must(t, err)
	if root, err := merkle.Root(c.Log, tree.Size); root != tree.Root || len(c.Checkpoints()) != 1 || len(c.Records()) != 1 {
		t.Errorf("it shows %d entries, %d checkpoints and %d records: %v", c.Log.Size(), len(c.Checkpoints()), len(c.Records()), err)
	}
}
