package watch

import (
	"net/http"
	"sync"
	"testing"

	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

func TestAStoppedServerBehindABalancerDoesNotBlindAWatch(t *testing.T) {
	r, alice, thief, now := aliceAndThief(t)
	before := r.Clone()
	entries, err := before.Entries(0, int(before.View().Tree.N))
	logtest.Must(t, err)
	log, err := logstore.Open(t.TempDir(), logstore.Options{})
	logtest.Must(t, err)
	t.Cleanup(func() { logtest.Must(t, log.Close()) })
	logtest.Must(t, log.Append(entries))
	stopped := http.NewServeMux()
	stopped.Handle("/log/", http.StripPrefix("/log", tiles.Handler(log.Local(), func() []byte { return nil })))
	stopped.HandleFunc("/epochs", func(http.ResponseWriter, *http.Request) {})
	theft := steal(r, alice, thief, "10.1.5.0/24")
	current, none := new(mirror), verdict.List{}
	current.verdicts.Store(none.Root(), none)
	r.Recover(func(record *trust.Record) { record.QuarantineRoot = none.Root() })
	var mu sync.Mutex
	asked := map[string]int{}
	// The stopped server gets two in three of the requests for each of its paths, the first among them.
	front := proxy(t, current.serve(t, r), func(w http.ResponseWriter, request *http.Request) bool {
		mu.Lock()
		defer mu.Unlock()
		_, pattern := stopped.Handler(request)
		if asked[request.URL.Path]++; asked[request.URL.Path]%3 == 0 || pattern == "" {
			return false
		}
		stopped.ServeHTTP(w, request)
		return true
	})
	if events, _, err := once(t, before, "ALICE", now, front); err != nil || len(events) == 0 || events[0].ID != theft {
		t.Errorf("got %v, %v", events, err)
	}
}
