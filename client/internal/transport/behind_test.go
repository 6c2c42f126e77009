package transport

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
)

func TestOnlyAProxyIsAskedAgainAfterBehind(t *testing.T) {
	for via, want := range map[string]int32{"": 1, "1.1 balancer": 4} {
		var requests atomic.Int32
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Via", via)
			if requests.Add(1) < 4 {
				w.WriteHeader(http.StatusServiceUnavailable)
				_, _ = w.Write([]byte(`{"code":"` + api.CodeBehind + `"}`))
			}
		}))
		t.Cleanup(front.Close)
		var n Node
		if err := n.Init(front.URL, nil); err != nil {
			t.Fatal(err)
		}
		err := n.Exchange(n.Reads, api.PathHead, nil, time.Now().Add(time.Minute), func([]byte) error { return nil })
		if requests.Load() != want || isBehind(err) != (via == "") {
			t.Errorf("via %q: %d requests ended in %v, want %d", via, requests.Load(), err, want)
		}
	}
}

func TestWhatAURLHasShownIsSoughtAmongItsServersButNotForEver(t *testing.T) {
	for lacking, found := range map[int32]bool{3: true, 1000: false} {
		var requests atomic.Int32
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if requests.Add(1) <= lacking {
				http.NotFound(w, r)
			}
		}))
		t.Cleanup(front.Close)
		var n Node
		if err := n.Init(front.URL, nil); err != nil {
			t.Fatal(err)
		}
		if err := n.GetShown(t.Context(), n.Tiles, "/log/tile/entries/000", func([]byte) error { return nil }); (err == nil) != found {
			t.Errorf("%d requests ended in %v", requests.Load(), err)
		}
	}
}
