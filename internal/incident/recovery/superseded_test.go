package recovery_test

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/findings"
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

func TestAnAuditThatAnOpeningOvertakesLearnsTheNewEpoch(t *testing.T) {
	s := startOnMirrors(t)
	opened := s.recover().Record.Epoch
	var asked sync.Map
	var withhold atomic.Bool
	// Each cosigner first answers as if the record had yet to reach it.
	intercept(func(n *node, _ http.ResponseWriter, r *http.Request) bool {
		if r.URL.RequestURI() != fmt.Sprint("/epochs?after=", opened-1) {
			return false
		}
		_, again := asked.LoadOrStore(n, true)
		return !again || withhold.Load()
	}, slices.Concat(s.witnesses, s.mirrors)...)
	s.options = s.attempt("overtaken")
	if f := must(s.audit(s.Context())).Findings; f.Refusal != nil || f.Audited != opened {
		t.Errorf("it audits epoch %d of %d, with the refusal: %v", f.Audited, opened, f.Refusal)
	}
	withhold.Store(true)
	s.options = s.attempt("misled")
	if f := must(s.audit(s.Context())).Findings; f.Refusal == nil || f.Refusal.Cause != findings.NoQuorum {
		t.Errorf("if nobody shows the record, the refusal is: %v", f.Refusal)
	}
}
