package watch

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/logtest"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

func TestARunningWatchFollowsNumbersThatARecoveryGivesBack(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	block := servertest.Range("10.1.5.0/24")
	edit := func(r *servertest.Registry, value string) *entry.Change {
		return r.Change(&entry.SetFields{Holder: alice, Fields: entry.Fields{}.With("descr", value)}, "ALICE")
	}
	branch := r.Clone()
	branch.Do(&entry.Transfer{From: alice, To: thief, Range: block}, "ALICE", "THIEF", "registrar")
	afterSale := uint64(branch.View().Tree.N)
	first := branch.Do(edit(branch, "first").Op, "ALICE")

	r.Recover(func(record *trust.Record) {
		record.Abandoned = []checkpoint.Tree{{Size: uint64(branch.View().Tree.N), Root: branch.View().Tree.Hash}}
		record.QuarantineRoot = verdict.List{}.Root()
	})
	forged := r.Change(&entry.Transfer{From: entry.Pool, To: thief, Range: block}, "THIEF", "registrar")
	r.Forge(edit(r, "unlogged"), forged)
	last := r.Do(edit(r, "last").Op, "ALICE")

	var recovered atomic.Bool
	either := func(before, after string) string {
		s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
			target, _ := url.Parse(map[bool]string{false: before, true: after}[recovered.Load()])
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, q)
		}))
		t.Cleanup(s.Close)
		return s.URL
	}
	c, err := client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{either(branch.URL(), r.URL())}})
	logtest.Must(t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	options := Options{Mirrors: []string{either(new(mirror).serve(t, branch), new(mirror).serve(t, r))}, Epoch: 1, From: afterSale}
	flagged := false
	_, err = Follow(ctx, c, "ALICE", options, func(e Event) error {
		switch e.ID {
		case first:
			recovered.Store(true)
		case forged.ID():
			flagged = e.Foreign
		case last:
			cancel()
		}
		return nil
	})
	if !flagged {
		t.Errorf("the forged allocation was not flagged, and the watch ended with %v", err)
	}
}
