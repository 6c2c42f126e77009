package recovery_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/history"
)

// See journal/bugs/replicas-count-for-less-than-sources.md.
func TestARefusalNamesAnUnreadReplica(t *testing.T) {
	s := start(t, history.Standard)
	s.grow(s.planted(), "saved", 7, s.witnesses...)
	failing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusInternalServerError)
	}))
	t.Cleanup(failing.Close)
	addresses := s.chain.Addresses()
	addresses.Replicas = []string{failing.URL}
	s.options.Chain, s.options.ReplicasWait = s.chain.WithAddresses(addresses), 5*time.Minute
	if refusal, _ := s.refused(audit.MissingEntries); !strings.Contains(refusal.Error(), failing.URL) {
		t.Error("a replica that may hold the round was not read, and the refusal does not say so")
	}
}

// See journal/bugs/replicas-count-for-less-than-sources.md.
func TestACheckAsksTheReplicasForARoundThatIsGivenUp(t *testing.T) {
	s := start(t, history.Standard)
	saved := s.grow(s.planted(), "saved", 7, s.witnesses...)
	refusal, _ := s.refused(audit.MissingEntries)
	s.options.Ruling = &audit.Draft{GiveUp: *refusal.GiveUp}
	s.draft()
	s.withReplica(s.withNote(saved))
	s.chain = s.options.Chain
	if len(s.faultsOf(unedited).Wrong) == 0 {
		t.Error("a replica serves the round, and the check passes its loss")
	}
	if wrong := s.faultsAgreeing([]uint64{saved.Size}, unedited).Wrong; len(wrong) > 0 {
		t.Errorf("the trustee agreed to the loss, and a replica still blocks the check: %q", wrong)
	}
}
