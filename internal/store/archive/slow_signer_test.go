package archive

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/trusttest"
)

// A challengingNode sends its one document to any signed request, at once.
type challengingNode struct{ document.Document }

func (n challengingNode) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	w := httptest.NewRecorder()
	if r.Header.Get("Authorization") == "" {
		w.Header().Set("WWW-Authenticate", scheme+"challenge")
		w.WriteHeader(http.StatusUnauthorized)
	} else {
		pack := document.NewWriter(w)
		pack.Add(n.Document)
		_ = pack.Flush() // A recorder takes all.
	}
	reply := w.Result()
	reply.Request = r
	return reply, nil
}

func TestANodeIsNotBlamedForASlowAgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data := entry.NewDocument(nil)
		keys, found := []document.Key{{Index: 1, Hash: data.Hash()}}, []bool{false}
		key := trusttest.InAgent(operator, func() time.Duration { return 100 * time.Second })
		source := NewRemote("http://127.0.0.1", key, &http.Client{Transport: challengingNode{document.Document{Key: keys[0], Data: data}}}).documentSource()
		if answers := document.NewFinder([]document.Source{source}).Find(t.Context(), keys, found, func(document.Key, []byte) {}); !found[0] {
			t.Errorf("the document was not read: %v", answers[0].Err)
		}
		time.Sleep(time.Second) // lets the timers end
	})
}
