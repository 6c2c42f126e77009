package archive

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// Two hung peers would cost each leader its turn, and a new mirror would not be fed.
func TestACompleteArchiveAsksNoPeerAgainForAnExcusedDocument(t *testing.T) {
	t.Parallel()
	a, keys := history(t)
	size := a.Log.Size()
	list := verdict.List{{Index: keys[0].Index, Class: verdict.Unauthorized, Fault: rules.NoAuthority}}
	record := trusttest.Recovery(founded(t).Current(), checkpoint.Tree{Size: size, Root: skeleton(t, a, size).Root()})
	record.QuarantineRoot = list.Root()
	must(t, errors.Join(PutQuarantine(a.Dir, list), a.Documents.Remove(keys[0]), a.Close()))
	a = open(t, a.Dir, Options{Key: operator, Saved: always(marking(trusttest.Extend(t, founded(t), record), size))})
	maintain(t, a, a.Complete)

	peer := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Error("it asked for", r.URL) }))
	defer peer.Close()
	a.SetPeers([]string{peer.URL}, operator)
	shown := 0
	must(t, a.LookUpDocuments(t.Context(), keys[:], func(document.Key, []byte) { shown++ }))
	if shown != len(keys)-1 {
		t.Errorf("it showed %d of %d documents", shown, len(keys))
	}
}
