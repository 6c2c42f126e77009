package recovery_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/sleep"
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

// The replicas are asked together with the mirrors, so a mirror can use up their time.
func TestADeadReplicaGetsNoSecondTryBecauseAMirrorDrags(t *testing.T) {
	s := generate(t, "takeover", history.MinChanges)
	s.startWitnesses()
	s.witnessJunk("mirror0", junk(1000, 0))
	s.startMirrors()
	gone := httptest.NewServer(new(node))
	t.Cleanup(gone.Close)
	addresses := s.chain.Addresses()
	addresses.Replicas = []string{gone.URL}
	s.options.Chain = s.options.Chain.WithAddresses(addresses)
	var asking, again atomic.Bool
	s.onLog(func(line string) {
		asking.CompareAndSwap(false, strings.Contains(line, "asking the replicas"))
		again.CompareAndSwap(false, strings.Contains(line, "asking again"))
	})
	s.lie(func(w http.ResponseWriter, r *http.Request, path string) bool {
		if !strings.HasPrefix(path, "tile/entries/") {
			return false
		}
		if asking.Load() && !again.Load() {
			sleep.For(r.Context(), 11*time.Second)
		}
		w.WriteHeader(http.StatusNotFound)
		return true
	})
	if _, _ = s.refused(audit.MissingEntries); !asking.Load() || again.Load() {
		t.Errorf("it asked the replicas: %t; and again: %t", asking.Load(), again.Load())
	}
}
