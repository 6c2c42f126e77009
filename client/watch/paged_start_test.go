package watch

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/state"
)

func TestAFirstWatchMissesNoNumbersThatAreBoughtBetweenTwoPages(t *testing.T) {
	testenv.Slow(t)
	r := servertest.New(t)
	alice, seller := r.Member("ALICE", "10.2.0.0/16"), r.Member("SELLER", "10.1.0.0/16")
	buy := func(block string) {
		r.Do(&entry.Transfer{From: seller, To: alice, Range: servertest.Range(block)}, "SELLER", "ALICE", "registrar")
	}
	for i := range state.MaxLimit {
		buy(fmt.Sprintf("10.1.%d.%d/32", 1+i/128, 2*(i%128)))
	}
	var mu sync.Mutex
	var bought []string
	replica := proxy(t, r.URL(), func(_ http.ResponseWriter, request *http.Request) bool {
		mu.Lock()
		defer mu.Unlock()
		if q := request.URL.Query().Get("q"); strings.HasPrefix(q, "holdings") && strings.Contains(q, "after") {
			bought = append(bought, fmt.Sprintf("10.1.0.%d/32", 2*len(bought))) // which belongs on the page before
			buy(bought[len(bought)-1])
		}
		return false
	})
	c, err := client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{replica}})
	logtest.Must(t, err)
	t.Cleanup(c.Close)
	next, err := Follow(t.Context(), c, "ALICE", Options{Mirrors: []string{new(mirror).serve(t, r)}, Once: true}, func(Event) error { return nil })
	logtest.Must(t, err)
	numbers, _, err := next.numbers(overflowOf(c))
	mu.Lock()
	defer mu.Unlock()
	if err != nil || len(bought) == 0 {
		t.Fatalf("after %d purchases: %v", len(bought), err)
	}
	for _, block := range bought {
		if len(numbers.Lacks(servertest.Range(block))) > 0 {
			t.Errorf("it does not watch %s", block)
		}
	}
}
