package feed

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/trusttest"
)

// A narrowLink carries a handler's replies at 16 bytes a second.
type narrowLink struct{ handler http.Handler }

func (l narrowLink) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	l.handler.ServeHTTP(w, httptest.NewRequestWithContext(r.Context(), r.Method, r.URL.String(), nil))
	return &http.Response{StatusCode: w.Code, Header: w.Header(), Request: r, Body: io.NopCloser(narrowBody{r.Context(), w.Body})}, nil
}

type narrowBody struct {
	ctx  context.Context
	rest io.Reader
}

func (b narrowBody) Read(p []byte) (int, error) {
	if !sleep.For(b.ctx, time.Second) {
		return 0, b.ctx.Err()
	}
	return b.rest.Read(p[:min(len(p), 16)])
}

func TestWatchReadsATileThatKeepsArriving(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, 256)
	a, err := archive.Open(t.TempDir(), archive.Options{})
	logtest.Must(t, err)
	defer a.Close()
	logtest.Must(t, a.Log.Append(entries))
	chain := trusttest.Found(t, trusttest.Founding(1, 1, 1))
	synctest.Test(t, func(t *testing.T) {
		r := reader{http: &http.Client{Transport: narrowLink{a.Handler(nil)}}, chain: chain}
		_, err := r.read(t.Context(), "http://127.0.0.1", filter.NewSieve(), 256, checkpoint.Tree{Size: 256, Root: merkle.RootOf(entries, 0, nil)})
		logtest.Must(t, err)
	})
}
