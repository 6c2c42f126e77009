package mirror

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/store/archive/document"
)

func TestALargeDocumentPassesAProxyHoweverItRefuses(t *testing.T) {
	t.Parallel()
	const reset = 0
	for _, status := range []int{http.StatusBadRequest, http.StatusForbidden, http.StatusNotFound, http.StatusBadGateway, reset} {
		f := setUp(t)
		mirror := f.mirror.Handler()
		f.handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.ContentLength <= 100_000:
				mirror.ServeHTTP(w, r)
			case status == reset:
				panic(http.ErrAbortHandler)
			default:
				_, _ = io.Copy(io.Discard, r.Body)
				http.Error(w, "blocked", status)
			}
		}))))
		large := documentOf(300_000)
		if err := f.pusher.addDocuments(t.Context(), []document.Document{large}); err != nil || !f.holds(large.Key) {
			t.Errorf("after status %d, the mirror lacks the document: %v", status, err)
		}
	}
}

func TestABrokenUploadResumesAtAMirrorWhoseLogCannotBeRead(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	mirror := f.mirror.Handler()
	var broken atomic.Bool
	f.handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasPrefix(r.URL.Path, "/log/"):
			http.NotFound(w, r)
		case broken.Load() && r.URL.Path == addEntriesPath:
			http.Error(w, "down", http.StatusBadGateway)
		default:
			mirror.ServeHTTP(w, r)
		}
	}))))
	f.save([]byte("first"))
	broken.Store(true)
	if _, err := f.try([]byte("missed")); err == nil {
		t.Fatal("the upload did not fail")
	}
	broken.Store(false)
	f.save([]byte("next"))
}
