package witness_test

import (
	"net/http"
	"testing"

	"meridian.example/cadastre/internal/node/witness/gate"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestWitnessDoesNotCosignOnceItsKeyIsAMirrors(t *testing.T) {
	chain, nodes := running(t)
	record := tt.Recovery(chain.Current(), log.Tree(10))
	witnesses := &record.Config.Witnesses
	record.Config.Mirrors = trust.Group{Members: witnesses.Members[:1], Quorum: 1}
	witnesses.Members = witnesses.Members[1:]
	chain = tt.Extend(t, chain, record)
	must(t, client.OpenEpoch(t.Context(), nodes[0].Cosigner, chain))
	if err := add(t, nodes[0], request(chain, log, 10, 20)); gate.StatusOf(err) != http.StatusForbidden {
		t.Fatalf("asked as a mirror, with no entries, it answered %v", err)
	}
}
