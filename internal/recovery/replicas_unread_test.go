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
