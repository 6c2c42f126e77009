package client_test

import (
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/node/server/servertest"
)

// It is not parallel, since it counts all that the process allocates.
func TestLiarsListOfEmptyItemsIsNotDecoded(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	change := &client.Change{Change: r.Change(assignment(alice, "10.1.0.0/24"), "ALICE")}
	for _, c := range []struct {
		path, list string
		call       func(*client.Client)
	}{
		{api.PathSubmit, "results", func(c *client.Client) { _, _ = c.Submit(t.Context(), change) }},
		{api.PathHistory, "entries", func(c *client.Client) {
			_, _ = c.History(t.Context(), history.Subject{Holder: alice}, history.Newest, 1)
		}},
		{api.PathStatus, "witnesses", func(c *client.Client) { c.Status(t.Context()) }},
	} {
		lie := []byte(`{"` + c.list + `":[` + strings.Repeat("0,", 2<<20) + `0]}`)
		var told atomic.Bool
		liar := proxy(t, r.URL(), func(q *http.Request, forward func() (int, []byte)) (int, []byte) {
			if q.URL.Path != c.path {
				return forward()
			}
			if told.Swap(true) {
				return forward()
			}
			return http.StatusOK, lie
		})
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		c.call(open(t, r.Trust, t.TempDir(), liar))
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; !told.Load() || took > 32*uint64(len(lie)) {
			t.Errorf("a reply to %s of %d MiB took %d MiB (sent: %t)", c.path, len(lie)>>20, took>>20, told.Load())
		}
	}
}
