package exporter

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
)

func TestAnExportSeeksTheServerThatShowedItsCheckpoint(t *testing.T) {
	r := newRegistry(t, samples...)
	handler, trailing := r.archive.Handler(nil), map[string][]byte{}
	for _, path := range []string{"/archive/checkpoint", "/log/extent"} {
		reply := httptest.NewRecorder()
		handler.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, path, nil))
		trailing[path] = reply.Body.Bytes()
	}
	r.seal()
	var mu sync.Mutex
	asked := map[string]int{}
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if asked[req.URL.Path]++; asked[req.URL.Path]%2 == 0 && trailing[req.URL.Path] != nil {
			_, _ = w.Write(trailing[req.URL.Path])
		} else {
			handler.ServeHTTP(w, req)
		}
	}))
	defer front.Close()
	l, err := Open(t.Context(), r.founding, []string{front.URL}, nil)
	r.check(err)
	_, _, err = l.Export(t.Context(), everything)
	r.check(err)
}
