package recovery_test

import (
	"os"
	"testing"

	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/trust"
)

func TestAFenceThatIsSignedJustAfterAnUpkeepIsSuperseded(t *testing.T) {
	s, in, replica := breakInOld(t)
	s.save(in)
	s.check(in.Close())
	old := must(trust.Parse(must(os.ReadFile(s.file(recovery.PublicTrustFile))))).WithAddresses(s.chain.Addresses())
	s.options = s.attempt("second")
	s.options.Chain = old
	waiting := s.options
	waiting.Signatures = ceremony.Signatures{}
	waiting.Await = func(*recovery.Outcome, *ceremony.Waiting, func()) *ceremony.Signatures {
		order := must(trust.ParseFence(must(os.ReadFile(s.file(recovery.FenceFile)))))
		s.upkeep(old, replica)
		for _, trustee := range s.options.Signatures.AtHand {
			order.Sign(trustee.Key)
		}
		return &ceremony.Signatures{Copies: []trust.Statement{order}}
	}
	if outcome, err := recovery.Run(s.Context(), waiting); !outcome.Superseded {
		t.Fatalf("it ends with: %v", err)
	}
	if record := s.recover().Record; record.Epoch != 4 {
		t.Fatalf("it opened epoch %d", record.Epoch)
	}
}
