package recovery_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/history"
)

// hideByFlood leaves the witnesses split, and unable to show that they never signed a round that follows base.
func (s *scene) hideByFlood(base, forgotten round) {
	s.flood(forgotten, s.witnesses[:16]...)
	s.grow(base, "withheld", 9, s.witnesses[16:]...)
}

// lose takes a mirror down for good.
func (s *scene) lose(mirror *node) {
	setDown(true, mirror)
	s.options.Sources.SkipMirrors = append(s.options.Sources.SkipMirrors, mirror.name)
}

// withNote returns the directory of a round, which then shows its note as a replica's does.
func (s *scene) withNote(r round) string {
	a := must(archive.Open(r.dir, archive.Options{}))
	s.check(errors.Join(a.PutCheckpoint(r.Bytes()), a.Close()))
	return r.dir
}

func TestALongerRivalDoesNotHideTheRoundOnADisk(t *testing.T) {
	s := start(t, history.Standard)
	base := s.planted()
	saved := s.grow(base, "saved", 5)
	s.feed(s.grow(base, "rival", 7), s.mirrors[:2]...)
	s.hideByFlood(base, saved)
	s.lose(s.mirrors[2])
	s.options.Sources.Locations = []string{saved.dir}
	s.choose(audit.Scattered, saved.Tree)
}

func TestEntriesThatAMirrorNeverCosignedDoNotHideTheRoundOnItsDisk(t *testing.T) {
	s := start(t, history.Standard)
	base := s.planted()
	saved := s.grow(base, "saved", 5)
	s.feed(saved, s.mirrors[2])
	s.hideByFlood(base, saved)
	s.lose(s.mirrors[2])
	disk := s.grow(saved, "refused", 900).dir
	s.check(os.CopyFS(disk+"/cosigner", os.DirFS(s.history.Copy(s.mirrors[2].name)+"/cosigner")))
	s.options.Sources.Locations = []string{disk}
	s.options.Ruling = s.choose(audit.Scattered, saved.Tree)
	if head := s.recover().Record.Head; head != saved.Tree {
		t.Errorf("the trustees chose %v, and got %v", saved.Tree, head)
	}
}

func TestAReplicasNoteKeepsARoundThatTheWitnessesForgot(t *testing.T) {
	s := start(t, history.Standard)
	base := s.planted()
	saved := s.grow(base, "saved", 7, s.witnesses...)
	s.grow(saved, "withheld", 9, s.witnesses...)
	intercept(func(_ *node, w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/retained" {
			w.WriteHeader(http.StatusNotFound)
		}
		return r.URL.Path == "/retained"
	}, s.witnesses...)
	s.options.Sources.Locations = nil
	s.withReplica(s.withNote(saved))
	// The second run finds the entries in its directory, and must find the note there too.
	for range 2 {
		if refusal, _ := s.refused(audit.MissingEntries); refusal.GiveUp == nil || refusal.GiveUp.KeepAtLeast != saved.Size {
			t.Fatalf("%d entries were saved, and it offers %+v", saved.Size, refusal.GiveUp)
		}
		s.options.Chain = s.chain
	}
}

func TestAReplicaThatIsSlowOnceCostsNoSavedEntry(t *testing.T) {
	s := start(t, history.Standard)
	witnessed := s.grow(s.planted(), "witnessed", 7, s.witnesses...)
	s.withReplica(witnessed.dir)
	addresses := s.options.Chain.Addresses()
	replica := httputil.NewSingleHostReverseProxy(must(url.Parse(addresses.Replicas[1])))
	var stalled atomic.Bool
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/log/extent" && !stalled.Swap(true) {
			<-r.Context().Done()
			return
		}
		replica.ServeHTTP(w, r)
	}))
	t.Cleanup(slow.Close)
	addresses.Replicas = []string{slow.URL}
	s.options.Chain, s.options.ReplicasWait = s.chain.WithAddresses(addresses), 0
	s.recoverAt(witnessed)
}

func TestTwoMirrorsForceNoRoundThatTheWitnessesShowTheyNeverSigned(t *testing.T) {
	s := start(t, history.Standard)
	base := s.planted()
	denied := s.grow(base, "denied", 5)
	s.feed(denied, s.mirrors[:2]...)
	s.grow(base, "withheld", 9, s.witnesses...)
	s.choose(audit.MissingEntries, denied.Tree)
	s.options.Ruling = s.choose(audit.MissingEntries, base.Tree)
	trustees := s.options.Signatures.AtHand
	s.draft()
	s.passesOnlyWith(denied.Size)
	s.options.Signatures.AtHand = trustees
	if head := s.recover().Record.Head; head != base.Tree {
		t.Errorf("the trustees chose %v, and got %v", base.Tree, head)
	}
}

func TestAgreeingToLoseOneHistoryLosesNoOtherOfItsSize(t *testing.T) {
	s := start(t, history.Standard)
	base := s.planted()
	saved, junk := s.grow(base, "saved", 5), s.grow(base, "junk", 5)
	s.hideByFlood(base, saved)
	s.lose(s.mirrors[2])
	s.options.Sources.Locations = []string{junk.dir}
	s.options.Ruling = s.choose(audit.Scattered, base.Tree)
	trustees := s.options.Signatures.AtHand
	s.draft()
	s.passesOnlyWith(junk.Size, junk.dir)
	if wrong := s.faultsAgreeing([]uint64{junk.Size}, unedited, saved.dir).Wrong; len(wrong) != 1 || strings.Contains(wrong[0], "--give-up") {
		t.Errorf("with the other history, the check finds: %q", wrong)
	}
	s.options.Sources.Locations, s.options.Signatures.AtHand = []string{saved.dir}, trustees
	s.choose(audit.Scattered, saved.Tree)
}

func TestARulingDoesNotAdoptTheEndOfACopyThatCameLater(t *testing.T) {
	s := start(t, history.Standard)
	base := s.planted()
	backup := s.grow(base, "backup", 5)
	s.hideByFlood(base, s.grow(base, "other", 5))
	s.lose(s.mirrors[2])
	blind, _ := s.refused(audit.Scattered)
	s.options.Ruling = &audit.Draft{GiveUp: *blind.GiveUp, ReviveUntried: true}
	s.options.Sources.Locations = []string{backup.dir}
	s.choose(audit.Scattered, backup.Tree)
}

func TestALiveMirrorsHoleCostsNoLongHistoryUnaskedWhileAnotherMirrorIsSilent(t *testing.T) {
	s, short, long := hidingSavedEntries(t, false)
	s.lose(s.mirrors[1])
	s.choose(audit.MissingEntries, long.Tree)
	if ruling := s.choose(audit.MissingEntries, short.Tree); !slices.Equal(ruling.GiveUp.InDoubt, []uint64{long.Size}) {
		t.Errorf("to keep the shorter gives up %v", ruling.GiveUp.InDoubt)
	}
}

func TestAMirrorWhoseExtentIsAbsentIsUnreadPastItsCheckpoint(t *testing.T) {
	s := start(t, history.Standard)
	s.feed(s.grow(s.planted(), "saved", 7, s.witnesses...), s.mirrors[0])
	intercept(func(_ *node, w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/log/extent" {
			w.WriteHeader(http.StatusNotFound)
		}
		return r.URL.Path == "/log/extent"
	}, s.mirrors[0])
	if refusal, _ := s.refused(audit.MissingEntries); refusal.GiveUp != nil || !strings.Contains(refusal.WayOn, s.mirrors[0].name) {
		t.Errorf("it offers %+v: %v", refusal.GiveUp, refusal)
	}
}

func TestTheRoundThatASilentMirrorServesIsNotGivenUpUnasked(t *testing.T) {
	s := start(t, history.Standard)
	base := s.planted()
	saved := s.grow(base, "saved", 5)
	s.feed(saved, s.mirrors[2])
	s.hideByFlood(base, saved)
	intercept(func(_ *node, w http.ResponseWriter, r *http.Request) bool {
		isLog := strings.HasPrefix(r.URL.Path, "/log/")
		if !isLog {
			w.WriteHeader(http.StatusNotFound)
		}
		return !isLog
	}, s.mirrors[2])
	s.choose(audit.Scattered, saved.Tree)
	s.options.Ruling = s.choose(audit.Scattered, base.Tree)
	s.draft()
	s.passesOnlyWith(saved.Size)
}

func TestAFloodForcesNoRoundThatOnlyMirrorsSigned(t *testing.T) {
	s := start(t, history.Standard)
	base := s.planted()
	unwitnessed := s.grow(base, "unwitnessed", 5)
	s.feed(unwitnessed, s.mirrors[:2]...)
	s.hideByFlood(base, s.grow(base, "other", 5))
	refusal, _ := s.refused(audit.Scattered)
	if c := refusal.Choices; len(c) != 2 || c[0].Head != unwitnessed.Tree || c[1].Head != base.Tree {
		t.Fatalf("the choices are %+v", c)
	}
	s.options.Ruling = &audit.Draft{GiveUp: refusal.Choices[1].GiveUp}
	trustees := s.options.Signatures.AtHand
	s.draft()
	s.passesOnlyWith(unwitnessed.Size)
	s.options.Signatures.AtHand = trustees
	if head := s.recover().Record.Head; head != base.Tree {
		t.Errorf("the trustees chose %v, and got %v", base.Tree, head)
	}
}

func TestChoosingOneRoundAdoptsNoOtherOfItsSize(t *testing.T) {
	s := start(t, history.Standard)
	base := s.planted()
	saved, swapped := s.grow(base, "saved", 5), s.grow(base, "swapped", 5)
	s.hideByFlood(base, saved)
	s.lose(s.mirrors[2])
	s.options.Sources.Locations = []string{saved.dir}
	s.options.Ruling = s.choose(audit.Scattered, saved.Tree)
	s.options.Sources.Locations = []string{swapped.dir}
	s.choose(audit.Scattered, swapped.Tree)
}
