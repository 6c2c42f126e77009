package witness_test

import (
	"net/http/httptest"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/witness"
	tt "meridian.example/cadastre/internal/trusttest"
)

// A reply that repeated a quorum's lines would be too long for its caller.
func TestAWitnessAmongAThousandAnswersWithOnlyTheMirrorsLines(t *testing.T) {
	founding := tt.Founding(1000, 625, 3)
	founding.V2 = true
	chain := tt.Found(t, founding)
	e := chain.Current()
	self := e.Config.Witnesses.Members[0]
	w, err := witness.New(witness.Config{Dir: t.TempDir(), Key: tt.Key(self.Name), Chain: chain})
	must(t, err)
	defer w.Store().Close()
	witness.OpenGate(w.Store())
	server := httptest.NewServer(w.Handler())
	defer server.Close()
	self.URL = server.URL

	req := escrowed(e, log, 40)
	req.Escrowed.Note = tt.Cosign(req.Escrowed.Note, time.Now(), e.Config.Witnesses.Members[:625]...)
	_, err = client.Advance(t.Context(), self, e, req)
	must(t, err)
	_, err = client.Status(t.Context(), self, chain)
	must(t, err)
	answer, err := client.Fence(t.Context(), self, chain, tt.Approve(e.Fence("test")))
	must(t, err)
	if answer.Tree != log.Tree(40) || answer.Escrow == nil || len(answer.Escrow.Signatures) > 3 {
		t.Errorf("it answers %+v", answer)
	}
}
