package mirror

import (
	"net/http"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/witness/gate"
)

func TestKnownIssueAProxysBodyLimitKeepsALargeDocumentFromAMirror(t *testing.T) {
	t.Parallel()
	const limit = 1 << 20 // nginx's default
	f := setUp(t)
	mirror := f.mirror.Handler()
	f.handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > limit {
			http.Error(w, "too large", http.StatusRequestEntityTooLarge)
			return
		}
		mirror.ServeHTTP(w, r)
	}))))
	data := entry.NewDocument(make([]byte, limit+1))
	large := document.Document{Key: document.Key{Hash: data.Hash()}, Data: data}
	err := f.pusher.addDocuments(t.Context(), []document.Document{large})
	if gate.StatusOf(err) == http.StatusRequestEntityTooLarge {
		t.Skipf("known issue: the document goes in one request: %v", err)
	}
	must(t, err)
	if !f.holds(large.Key) {
		t.Error("the mirror lacks the document")
	}
}
