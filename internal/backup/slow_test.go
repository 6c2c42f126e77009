package backup

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/archive/tiles"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

func TestABackupReadsATileThatKeepsArriving(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	a, chain := live(t)
	files := a.Handler(func(sig.PublicKey) bool { return true })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/tile/entries/300") { // it is in the log's tail
			files.ServeHTTP(w, r)
			return
		}
		r.Header.Del("Accept-Encoding")
		trickle(w, r, files, tiles.RequestTimeout+time.Second)
	}))
	defer server.Close()
	_, err := Make(t.Context(), server.URL, t.TempDir(), chain, registrar)
	must(t, err)
}

// trickle sends the reply of next a byte at a time, over about so long.
func trickle(w http.ResponseWriter, r *http.Request, next http.Handler, over time.Duration) {
	whole := httptest.NewRecorder()
	next.ServeHTTP(whole, r)
	body := whole.Body.Bytes()
	for i := 0; i < len(body) && sleep.For(r.Context(), over/time.Duration(len(body))); i++ {
		_, _ = w.Write(body[i : i+1]) // if the reader has gone, the loop ends
		w.(http.Flusher).Flush()
	}
}
