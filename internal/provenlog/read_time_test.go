package provenlog_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/sig"
)

func TestANodeThatOutlastsItsRationIsUnreadOnlyPastIt(t *testing.T) {
	t.Parallel()
	a, err := archive.Open(t.TempDir(), archive.Options{})
	logtest.Must(t, err)
	defer a.Close()
	logtest.Must(t, a.Log.Append(logtest.Tiny(0, 0, 2*segment.TileSize)))
	handler := a.Handler(func(sig.PublicKey) bool { return false })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/entries/001") {
			<-r.Context().Done()
			return
		}
		handler.ServeHTTP(w, r)
	}))
	defer server.Close()
	c, err := archive.OpenCopy(t.Context(), server.URL, nil)
	logtest.Must(t, err)
	src := provenlog.NewSource(t.Context(), c)
	src.LimitReadTime(segment.TileSize, 10*time.Millisecond)
	read := src.Patient().NewReader()
	_, unread := read(segment.TileSize, segment.TileSize)
	if _, why := src.Unread(); !unread || !strings.Contains(why, "--source "+server.URL) {
		t.Errorf("unread: %t, because %q", unread, why)
	}
	if entries, unread := read(0, segment.TileSize); unread || entries[0] == nil {
		t.Error("the entries that others claim too were not read")
	}
}

// Each read comes promptly, and the tail has no end.
func TestPromptReadsUseUpARationToo(t *testing.T) {
	t.Parallel()
	a, err := archive.Open(t.TempDir(), archive.Options{})
	logtest.Must(t, err)
	defer a.Close()
	logtest.Must(t, a.Log.Append(logtest.Tiny(0, 0, 101*segment.TileSize)))
	handler := a.Handler(func(sig.PublicKey) bool { return false })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(time.Millisecond)
		handler.ServeHTTP(w, r)
	}))
	defer server.Close()
	c, err := archive.OpenCopy(t.Context(), server.URL, nil)
	logtest.Must(t, err)
	src := provenlog.NewSource(t.Context(), c)
	src.LimitReadTime(segment.TileSize, 10*time.Millisecond)
	read, served := src.NewReader(), 0
	for tile := range uint64(100) {
		if _, unread := read((1+tile)*segment.TileSize, segment.TileSize); !unread {
			served++
		}
	}
	if _, why := src.Unread(); served > 10 || !strings.Contains(why, "--source "+server.URL) {
		t.Errorf("%d tiles were read, and the rest not because %q", served, why)
	}
	if _, unread := read(0, segment.TileSize); unread {
		t.Error("the entries that others claim too were not read")
	}
}
