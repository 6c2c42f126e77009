package transport

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// burst makes many calls at once, and returns how many got their own reply.
func burst(t *testing.T, server *httptest.Server, path string) int {
	t.Helper()
	e := new(Node)
	err := e.Init(server.URL+"/base/", server.Client().Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	var good atomic.Int32
	var wg sync.WaitGroup
	for i := range 500 {
		wg.Go(func() {
			target := fmt.Sprintf("%s?n=%d", path, i)
			body, err := e.pipeline.get(target, time.Now().Add(time.Minute))
			if err == nil && string(body) != "/base"+target {
				t.Errorf("%s got %.40q", target, body)
			} else if err == nil {
				good.Add(1)
			}
		})
	}
	wg.Wait()
	return int(good.Load())
}

func TestPipelinedRepliesReachTheirOwnCallers(t *testing.T) {
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		seventh := strings.HasSuffix(r.RequestURI, "7")
		switch {
		case r.URL.Path == "/base/errors" && seventh:
			w.WriteHeader(http.StatusServiceUnavailable)
		case r.URL.Path == "/base/closing" && seventh:
			w.Header().Set("Connection", "close")
		case r.URL.Path == "/base/huge":
			w.Header().Set("Content-Length", "100000000000")
		}
		fmt.Fprint(w, r.RequestURI)
	})
	for _, server := range []*httptest.Server{httptest.NewServer(handler), httptest.NewTLSServer(handler)} {
		for path, want := range map[string]int{"/plain": 500, "/errors": 450, "/huge": 0} {
			if got := burst(t, server, path); got != want {
				t.Errorf("%s%s: %d calls succeeded, not %d", server.URL, path, got, want)
			}
		}
		if burst(t, server, "/closing") == 0 {
			t.Error("no call succeeded where some replies close the connection")
		}
		server.Close()
	}
}
