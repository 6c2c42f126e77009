package mirror

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
)

// The leader is quick, so nothing that it measures of its peers warns it.
func TestMirrorWhoseEveryUploadOverrunsTheUsualLimitCosigns(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	f := setUp(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		(*f.handler.Load()).ServeHTTP(w, r)
		if r.URL.Path == addEntriesPath {
			sleep.For(r.Context(), callTimeout+200*time.Millisecond) // the reply is still in its buffer
		}
	}))
	defer server.Close()
	must(t, f.leader.Log.Append(logtest.Tiny(0, 0, 3)))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	lines, err := NewPusher(server.URL, trusttest.Key("log-1"), nil).Push(ctx, f.round())
	if err != nil || len(lines) == 0 {
		t.Fatalf("got %q, %v", lines, err)
	}
}
