package client_test

import (
	"net/http"
	"testing"
	"time"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestReplicaCannotHideAFenceThatTheCosignersKnow(t *testing.T) {
	r := servertest.New(t)
	r.Clock = func() time.Time { return time.Now().Add(-time.Minute) }
	alice := r.Member("ALICE", "10.1.0.0/16")
	silent := servertest.Serve(t, r, server.Config{Index: r.Index()})
	unsigned := r.Trust.Current().Fence("a liar's")
	for order, genuine := range map[*trust.Fence]bool{trusttest.Approve(r.Trust.Current().Fence("theft")): true, unsigned: false} {
		mirror := proxy(t, "", func(*http.Request, func() (int, []byte)) (int, []byte) {
			return http.StatusOK, trust.Bundle{Fence: order}.Marshal()
		})
		chain := r.Trust.WithAddresses(trust.Addresses{Replicas: []string{silent}, Cosigners: map[string]string{"mirror-1": mirror}})
		if answer := must(open(t, chain, t.TempDir()).Find(t.Context(), "10.1.0.1")); (answer.Fence != nil) != genuine {
			t.Errorf("with the order %q, a lookup has the fence %v", order.Reason, answer.Fence)
		}
		if h := must(open(t, chain, t.TempDir()).History(t.Context(), history.Subject{Holder: alice}, history.Newest, 1)); h.Fenced != genuine {
			t.Errorf("with the order %q, a history has the warning %q", order.Reason, h.Warning)
		}
	}
}
