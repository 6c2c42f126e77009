package provenlog

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
)

func TestANodeThatFailsToShowItsCheckpointIsUnread(t *testing.T) {
	t.Parallel()
	a, err := archive.Open(t.TempDir(), archive.Options{})
	must(t, err)
	defer a.Close()
	for _, failing := range []string{"", "/archive/checkpoint", archive.WitnessedPath} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == failing {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			a.Handler(nil).ServeHTTP(w, r)
		}))
		copies := Sources{Locations: []string{node.URL}, Patient: true}.OpenAround(t.Context(), nil)
		if unread := copies.Unread(); len(copies.Opened) != 1 || (len(unread) > 0) != (failing != "") {
			t.Errorf("with %q failing, %d opened, and these are unread: %v", failing, len(copies.Opened), unread)
		}
		node.Close()
	}
}

func TestAnArchiveOfALaterVersionIsUnread(t *testing.T) {
	t.Parallel()
	a, err := archive.Open(t.TempDir(), archive.Options{})
	must(t, err)
	must(t, errors.Join(a.Log.Append(logtest.Tiny(0, 0, 10)), a.Close()))
	must(t, os.WriteFile(filepath.Join(a.Dir, "archive"), []byte(durable.Stamp("cadastre archive 9")), 0o644))
	if unread := (Sources{Locations: []string{a.Dir}}).OpenAround(t.Context(), nil).Unread(); len(unread) != 1 {
		t.Errorf("these are unread: %v", unread)
	}
}
