package archive

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// withExcusedDocument returns a complete archive that lacks the first of its documents, and the options that open it again.
func withExcusedDocument(t *testing.T) (*Archive, []document.Key, Options) {
	a, keys := history(t)
	size := a.Log.Size()
	list := verdict.List{{Index: keys[0].Index, Class: verdict.Unauthorized, Fault: rules.NoAuthority}}
	record := trusttest.Recovery(founded(t).Current(), checkpoint.Tree{Size: size, Root: skeleton(t, a, size).Root()})
	record.QuarantineRoot = list.Root()
	must(t, errors.Join(PutQuarantine(a.Dir, list), a.Documents.Remove(keys[0]), a.Close()))
	options := Options{Key: operator, Saved: always(marking(trusttest.Extend(t, founded(t), record), size))}
	a = open(t, a.Dir, options)
	maintain(t, a, a.Complete)
	return a, keys[:], options
}

// Two hung peers would cost each leader its turn, and a new mirror would not be fed.
func TestACompleteArchiveAsksNoPeerAgainForAnExcusedDocument(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct{ restarted, filling bool }{
		"running": {}, "restarted": {restarted: true}, "unless it has yet to seek that one": {filling: true},
	} {
		t.Run(name, func(t *testing.T) {
			a, keys, options := withExcusedDocument(t)
			if c.filling {
				a.ExpectEntriesFrom(0)
			}
			if c.restarted || c.filling {
				must(t, a.Close())
				a = open(t, a.Dir, options)
			}
			var asked atomic.Bool
			peer := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { asked.Store(true) }))
			defer peer.Close()
			a.SetPeers([]string{peer.URL}, operator)
			shown := 0
			must(t, a.LookUpDocuments(t.Context(), keys, func(document.Key, []byte) { shown++ }))
			if shown != len(keys)-1 || asked.Load() != c.filling {
				t.Errorf("it showed %d of %d documents, and asked the peer: %t", shown, len(keys), asked.Load())
			}
		})
	}
}

// The request would also keep one of the server's few turns at the disk.
func TestAHungPeerDoesNotHoldUpTheAnswerThatADocumentIsGone(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	a, keys, _ := withExcusedDocument(t)
	ended := make(chan struct{})
	peer := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-ended }))
	defer peer.Close()
	defer close(ended)
	a.SetPeers([]string{peer.URL}, operator)
	request, cancel := context.WithTimeout(t.Context(), 10*documentTurn)
	defer cancel()
	if _, err := a.DocumentUntil(request, keys[0]); !errors.Is(err, document.ErrNotHeld) || request.Err() != nil {
		t.Errorf("it answers %v, and the request has %v", err, request.Err())
	}
}
