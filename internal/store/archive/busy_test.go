package archive

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/sig"
)

func TestABusyNodeIsAskedForItsDocumentsAgain(t *testing.T) {
	t.Parallel()
	a, _ := history(t)
	files := a.Handler(func(sig.PublicKey) bool { return true })
	var refused atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == DocumentsPath && !refused.Swap(true) {
			http.Error(w, "busy", http.StatusTooManyRequests)
			return
		}
		files.ServeHTTP(w, r)
	}))
	defer server.Close()
	c, err := OpenCopy(t.Context(), server.URL, operator)
	must(t, err)
	found := 0
	must(t, c.ScanDocuments(0, 11, func(document.Key, []byte) { found++ }))
	if found != 1 {
		t.Errorf("it sent %d documents", found)
	}
}
