package gate_test

import (
	"net/http"
	"testing"

	"meridian.example/cadastre/internal/node/witness/gate"
)

func TestReplaysDoNotKeepARestartedGateFromItsLeader(t *testing.T) {
	g := restart(at(t, log, 10), log.Tree(30))
	replay := func() {
		for _, size := range []uint64{10, 20, 35} {
			req := request(g, log, 10, size)
			_ = add(g, req)
			req.Term = gate.Term{Number: 5} // The leader's number is no secret.
			_ = add(g, req)
		}
	}
	if floor, _ := gate.AtOf(add(g, inTerm(g, 5, request(g, log, 10, 40))), http.StatusConflict); floor != 30 {
		t.Fatalf("the first proof was answered with %d", floor)
	}
	replay()
	if err := add(g, inTerm(g, 5, request(g, log, 30, 40))); err != nil {
		t.Fatalf("the second proof: %v", err)
	}
}

func TestReplaysBelowTheFloorDoNotDisplaceASenderWithNoTerm(t *testing.T) {
	g := restart(at(t, log, 10), log.Tree(30))
	_ = add(g, request(g, log, 10, 40))
	_ = add(g, request(g, log, 10, 10))
	if err := add(g, request(g, log, 30, 40)); err != nil {
		t.Fatal(err)
	}
}
