package witness_test

import (
	"net/http"
	"testing"

	"meridian.example/cadastre/internal/node/witness/gate"
	wt "meridian.example/cadastre/internal/node/witness/witnesstest"
	tt "meridian.example/cadastre/internal/trusttest"
)

func TestRestartedWitnessStillRefusesAnEarlierLeader(t *testing.T) {
	chain, nodes := running(t)
	n := nodes[0]
	ask := func(term, size uint64) error {
		req := request(chain, log, 10, size)
		req.Term = gate.NewTerm(term, chain.Current().Origin, n.Key, tt.Key("log-1"))
		return add(t, n, req)
	}
	must(t, ask(7, 10))
	n.Stop()
	wt.Start(n)
	wt.Wait(n)
	if err := ask(6, 20); gate.StatusOf(err) != http.StatusPreconditionFailed {
		t.Fatalf("the held-up request of term 6 got: %v", err)
	}
	must(t, ask(7, 30))
}
