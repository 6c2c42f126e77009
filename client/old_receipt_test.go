package client_test

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

func TestAnOldReplicasReceiptDoesNotHideARecovery(t *testing.T) {
	r := servertest.New(t)
	r.Clock = func() time.Time { return time.Now().Add(-time.Minute) }
	change := r.Change(assignment(r.Member("ALICE", "10.1.0.0/16"), "10.1.1.0/24"), "ALICE")
	verdicts := verdict.List{{Index: uint64(r.View().Tree.N), ID: change.ID(), Class: verdict.Voided, Fault: rules.Voided}}
	r.Forge(change, change)
	old := r.Clone().URL()
	r.Recover(func(record *trust.Record) { record.QuarantineRoot = verdicts.Root() })
	index := r.Index()
	if err := index.PutVerdicts(verdicts.Store()); err != nil {
		t.Fatal(err)
	}
	current := servertest.Serve(t, r, server.Config{Index: index})
	var surveyed atomic.Bool
	c := open(t, r.Trust, t.TempDir(), balancer(t, func(request *http.Request) string {
		if request.URL.Path == api.PathHead && request.URL.RawQuery == "" || surveyed.Load() {
			surveyed.Store(true)
			return current
		}
		return old
	}))
	if _, err := c.Submit(t.Context(), &client.Change{Change: change}); !errors.As(err, new(*client.SetAsideError)) {
		t.Errorf("got %v", err)
	}
}
