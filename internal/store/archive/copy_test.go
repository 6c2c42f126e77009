package archive_test

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/trusttest"
)

// The size and the checkpoints are asked for at once, so a round can end between the replies.
func TestANodesLogCoversTheCheckpointsThatItShowsAfterItsSize(t *testing.T) {
	note := trusttest.Sign(trusttest.Found(t, trusttest.Founding(1, 1, 0)).Current(), checkpoint.Tree{Size: 10}).Bytes()
	for _, late := range []string{"/archive/checkpoint", archive.WitnessedPath} {
		a, err := archive.Open(t.TempDir(), archive.Options{})
		if err != nil {
			t.Fatal(err)
		}
		grown := make(chan struct{})
		grow := sync.OnceFunc(func() {
			defer close(grown)
			if err := a.Log.Append(logtest.Tiny(0, 0, 10)); err != nil {
				t.Error(err)
			}
		})
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case late:
				select {
				case <-grown:
					_, _ = w.Write(note)
				case <-r.Context().Done():
				}
			case "/log/extent":
				a.Handler(nil).ServeHTTP(w, r)
				grow()
			default:
				http.NotFound(w, r)
			}
		}))
		if c, err := archive.OpenCopy(t.Context(), node.URL, nil); err != nil || c.Log.Size() != 10 {
			t.Errorf("with %s late, the log does not have its 10 entries (%v)", late, err)
		}
		node.Close()
		_ = a.Close()
	}
}
