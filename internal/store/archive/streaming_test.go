package archive

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/sig"
)

func TestAStreamOutlastsItsServersLimitForAReply(t *testing.T) {
	t.Parallel()
	a, _ := history(t)
	files := a.Handler(func(sig.PublicKey) bool { return true })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			_ = http.NewResponseController(w).SetWriteDeadline(time.Unix(1, 0)) // the time for the whole reply is up
		}
		files.ServeHTTP(w, r)
	}))
	defer server.Close()
	c, err := OpenCopy(t.Context(), server.URL, operator)
	must(t, err)
	found := 0
	if err := c.ScanDocuments(0, 11, func(document.Key, []byte) { found++ }); err != nil || found != 1 {
		t.Errorf("%d documents arrived: %v", found, err)
	}
}
