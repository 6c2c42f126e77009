package settle

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/trusttest"
)

func TestAWitnessThatInventsALongerTreeCannotHaveTheLogReadForASavedHead(t *testing.T) {
	t.Parallel()
	const saved = stitch.ChunkSize + 10
	entries := logtest.Tiny(0, 0, saved+10)
	a, err := archive.Open(t.TempDir(), archive.Options{})
	logtest.Must(t, err)
	defer a.Close()
	logtest.Must(t, a.Log.Append(entries))
	var tiles atomic.Int64
	handler := a.Handler(nil)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/tile/entries/") {
			tiles.Add(1)
		}
		handler.ServeHTTP(w, r)
	}))
	defer node.Close()

	chain := trusttest.Found(t, trusttest.Escrowing(5, 4))
	e, tree := chain.Current(), checkpoint.Tree{Size: saved, Root: logtest.Root(entries[:saved])}
	heard := cosigners.Heard{Last: map[string]checkpoint.Tree{}}
	for _, w := range e.Config.Witnesses.Members {
		heard.Last[w.Name] = checkpoint.Tree{Size: saved - 1, Root: logtest.Root(entries[:saved-1])} // they were heard a round earlier
	}
	heard.Last[e.Config.Witnesses.Members[0].Name] = checkpoint.Tree{Size: saved + 5, Root: checkpoint.Hash{1}}
	note := trusttest.Cosign(trusttest.Sign(e, tree), time.Unix(1, 0), e.Config.Cosigners()...)
	q := &Search{Chain: chain, Sources: provenlog.Sources{Locations: []string{node.URL}}}
	s, err := q.PinSaved(t.Context(), heard, note)
	logtest.Must(t, err)
	if s.Tree() != tree || tiles.Load() > 2 {
		t.Errorf("for the head %v it read %d tiles of %d", s.Tree(), tiles.Load(), saved/segment.TileSize)
	}
}
