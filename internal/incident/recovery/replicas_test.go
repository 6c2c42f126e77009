package recovery_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog/tail"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/sig"
)

// listReplica adds a replica to the trust file, and returns its URL.
func (s *scene) listReplica(h http.Handler) string {
	server := httptest.NewServer(h)
	s.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	addresses := s.chain.Addresses()
	addresses.Replicas = append(addresses.Replicas, server.URL)
	s.chain, s.options.Chain = s.chain.WithAddresses(addresses), s.options.Chain.WithAddresses(addresses)
	return server.URL
}

// withReplica lists a replica that is gone, and one that serves a copy. It returns the second's URL.
func (s *scene) withReplica(dir string) string {
	a := must(archive.Open(dir, archive.Options{Logger: slog.New(slog.DiscardHandler)}))
	s.Cleanup(func() { _ = a.Close() })
	s.listReplica(new(node))
	reader := s.options.Sources.Key.Public()
	return s.listReplica(a.Handler(func(k sig.PublicKey) bool { return k == reader }))
}

// bringReplica wants a refusal that asks for a replica with a copy before it speaks of any loss, and then gives it as a source.
func (s *scene) bringReplica(dir string) {
	s.Helper()
	replica := s.withReplica(dir)
	refusal, _ := s.refused(findings.MissingEntries)
	advice, _, _ := strings.Cut(refusal.WayOn, "--cut-at")
	advice, _, _ = strings.Cut(advice, "last resort")
	if !strings.Contains(advice, replica) {
		s.Fatalf("it does not ask for %s first: %v", replica, refusal)
	}
	s.options.Sources.Locations = append(s.options.Sources.Locations, replica)
}

func TestAWitnessedRoundThatOnlyTheReplicasHoldIsKept(t *testing.T) {
	s := startOld(t, history.Standard)
	witnessed := s.grow(s.planted(), "witnessed", 7, s.witnesses...)
	s.bringReplica(witnessed.dir)
	s.recoverAt(witnessed)
}

func TestTheOpenRoundThatAnEarlierReleaseKeptIsStillRead(t *testing.T) {
	s := startOld(t, history.Standard)
	witnessed := s.grow(s.planted(), "witnessed", 1, s.witnesses...)
	s.check(os.Mkdir(s.file("open-round"), 0o755))
	s.check(tail.New(s.Head.Size, [][]byte{[]byte("witnessed")}).Write(s.file("open-round")))
	s.recoverAt(witnessed)
}

func TestARoundThatNobodyHoldsDoesNotDiscardTheSavedOneThatTheReplicasServe(t *testing.T) {
	s := startOld(t, history.Standard)
	base := s.planted()
	saved := s.grow(base, "saved", 7, s.witnesses...)
	s.grow(saved, "withheld", 9, s.witnesses...)
	s.bringReplica(s.withNote(saved))
	_ = s.offered(findings.MissingEntries, marked(saved))
	s.options.CutAt = &base.Tree
	_, _ = s.refused(findings.BadCut)
	s.cutAt(saved)
}

// behind returns a handler that passes on to a replica what first declines.
func behind(replica string, first func(w http.ResponseWriter, r *http.Request) bool) http.Handler {
	honest := httputil.NewSingleHostReverseProxy(must(url.Parse(replica)))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !first(w, r) {
			honest.ServeHTTP(w, r)
		}
	})
}

func TestAReplicaThatIsSlowOnceCostsNoSavedEntry(t *testing.T) {
	s := startOld(t, history.Standard)
	witnessed := s.grow(s.planted(), "witnessed", 7, s.witnesses...)
	var stalled atomic.Bool
	s.options.Sources.Locations = []string{s.listReplica(behind(s.withReplica(witnessed.dir), func(_ http.ResponseWriter, r *http.Request) bool {
		stalls := r.URL.Path == "/log/extent" && !stalled.Swap(true)
		if stalls {
			<-r.Context().Done()
		}
		return stalls
	}))}
	s.recoverAt(witnessed)
}

// See journal/bugs/hung-replica-hides-anothers-round.md and junk-replicas-exhaust-a-check.md.
func TestNoReplicaIsReadUnbiddenAndNoneHidesAnothersRound(t *testing.T) {
	s := startOld(t, history.Standard)
	base := s.planted()
	saved := s.grow(base, "saved", 7, s.witnesses...)
	honest := s.withReplica(s.withNote(saved))
	var asked atomic.Int32
	hostile := s.listReplica(behind(honest, func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasPrefix(r.URL.Path, "/log/") {
			asked.Add(1)
		}
		hangs := strings.HasPrefix(r.URL.Path, "/log/tile/")
		if hangs {
			<-r.Context().Done()
		}
		return hangs
	}))
	refusal := s.offered(findings.MissingEntries, marked(base))
	s.announces(refusal, base, saved)
	warnings := s.draftCut(base.Tree)
	if !strings.Contains(warnings, honest) || !strings.Contains(warnings, refusal.AtRisk.String()+" may have been saved") || asked.Load() > 0 {
		t.Errorf("a replica got %d requests, and the trustee is told: %s", asked.Load(), warnings)
	}
	if wrong := s.checker(unedited, honest, hostile)(&base.Tree).Wrong; len(wrong) != 1 || !strings.Contains(wrong[0], saved.Root.String()) {
		t.Errorf("a replica serves the round, and the check finds: %q", wrong)
	}
}
