package exporter

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
)

func TestAnExportWaitsForNodesThatAreAllSlow(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r := newRegistry(t, samples...)
	handler := r.archive.Handler(nil)
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if req.URL.Path != "/log/extent" || sleep.For(req.Context(), surveyTimeout+time.Second/2) {
			handler.ServeHTTP(w, req)
		}
	}))
	defer slow.Close()
	r.exportFrom(slow.URL)
}

func TestAnExportWaitsForTheOnlyNodeThatHasTheEntries(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r := newRegistry(t, samples...)
	handler := r.archive.Handler(nil)
	var surveyed sync.Once
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if req.URL.Path == "/log/extent" {
			delay := 3500 * time.Millisecond // too slow to be opened in haste
			surveyed.Do(func() { delay = 0 })
			sleep.For(req.Context(), delay)
		}
		handler.ServeHTTP(w, req)
	}))
	defer slow.Close()
	r.exportFrom(slow.URL)
}

// exportFrom exports with no source named, when the trust file lists one replica.
func (r *registry) exportFrom(replica string) {
	l, err := Open(r.t.Context(), r.founding.WithAddresses(trust.Addresses{Replicas: []string{replica}}), nil, nil)
	r.check(err)
	_, _, err = l.Export(r.t.Context(), everything)
	r.check(err)
}
