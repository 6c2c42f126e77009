package recovery_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/trust"
)

// recoverAt fails unless one run certifies exactly want, as all that was saved and with nothing in doubt.
func (s *scene) recoverAt(want round) {
	s.Helper()
	s.recover()
	_, v := s.certified()
	doubts := strings.Join(v.NotProven(), "\n")
	if v.Record.Head != want.Tree || v.Record.GivesUp() || !v.HeadHoldsEverySavedUpdate() || !v.Vouched || strings.Contains(doubts, "branch") {
		s.Fatalf("the head has %d entries, and %d were saved; not proven: %s", v.Record.Head.Size, want.Size, doubts)
	}
}

// Only the open round contains a quorum's answers, and a quorum excludes it too.
func TestLiarsAndARoundThatTheFenceCutShortCostNoCut(t *testing.T) {
	s := startOld(t, history.Standard)
	base := s.planted()
	saved := s.grow(base, "saved", 30, s.witnesses...)
	s.feed(saved, s.mirrors...)
	open := s.grow(saved, "open", 7, s.witnesses[:10]...)
	s.feed(open, s.mirrors[0])
	s.claim(s.grow(base, "invented", 5), s.witnesses[31:]...)
	s.recoverAt(saved)
}

func TestARoundThatNoQuorumAndNoMirrorSawIsLeftOut(t *testing.T) {
	s := startOld(t, history.Standard)
	saved := s.planted()
	s.options.Sources.Locations = []string{s.grow(saved, "open", 7, s.witnesses[:20]...).dir}
	s.recoverAt(saved)
}

func TestHeldBranchesThatTheAnswersProveUnsavedCostNoCut(t *testing.T) {
	s := startOld(t, history.Standard)
	saved := s.planted()
	claimed := s.grow(saved, "claimed", 900)
	x, y := s.grow(saved, "x", 2, s.witnesses[:20]...), s.grow(saved, "y", 2, s.witnesses[20:]...)
	s.claim(claimed, s.mirrors[2])
	s.options.Sources.Locations = []string{claimed.dir, x.dir, y.dir}
	s.recoverAt(saved)
}

func TestARoundIsNotLeftOutBeforeTheSlowWitnessesThatMakeItsQuorumHaveAnswered(t *testing.T) {
	s := startOld(t, history.Standard)
	witnessed := s.grow(s.planted(), "witnessed", 7, s.witnesses[:25]...)
	s.options.Sources.Locations = []string{witnessed.dir}
	heardQuorum := make(chan struct{})
	release := sync.OnceFunc(func() { close(heardQuorum) })
	t.Cleanup(release)
	s.onLog(func(line string) {
		if strings.Contains(line, "have answered") {
			release()
		}
	})
	intercept(func(_ *node, _ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/fence" {
			<-heardQuorum
		}
		return false
	}, s.witnesses[:10]...)
	s.recoverAt(witnessed)
}

func TestARoundThatMayHaveBeenSavedStaysAndIsNamed(t *testing.T) {
	s := startOld(t, history.Standard)
	open := s.grow(s.planted(), "open", 7, s.witnesses[:20]...)
	s.feed(open, s.mirrors[0])
	f := s.recover().Findings
	if _, v := s.certified(); v.Record.Head != open.Tree || f.InDoubt != 7 || v.Vouched || v.Weight.Witnessed != s.Head.Size {
		t.Fatalf("the head has %d entries, %d of them in doubt: %+v", v.Record.Head.Size, f.InDoubt, v.Weight)
	}
}

func TestTheLogOfADraftOpensThoughItsEndIsAnOpenRound(t *testing.T) {
	s := startOld(t, history.Standard)
	witnessed := s.grow(s.planted(), "witnessed", 7, s.witnesses...)
	setDown(true, s.witnesses[:16]...)
	_, _ = s.refused(findings.NoQuorum) // which has the fence signed
	setDown(false, s.witnesses[:16]...)
	s.bringReplica(witnessed.dir)
	s.draft()
	f := must(findings.Read(s.options.Dir))
	if _, err := findings.OpenLog(t.Context(), s.options.Dir, f); err != nil || f.Head != witnessed.Tree {
		t.Errorf("head %v: %v", f.Head, err)
	}
}

func TestALiveAuditWaitsForARoundInFlight(t *testing.T) {
	s := startOld(t, history.Standard)
	inFlight := s.grow(s.planted(), "in flight", 7, s.witnesses...)
	s.feed(inFlight, s.mirrors[0])
	setDown(true, s.mirrors[1:]...)
	// The round arrives only after the audit has looked twice.
	var opened atomic.Int32
	intercept(func(_ *node, w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/log/extent" {
			opened.Add(1)
		}
		if early := strings.HasPrefix(r.URL.Path, "/log/") && opened.Load() <= 2; early {
			w.WriteHeader(http.StatusNotFound)
			return true
		}
		return false
	}, s.mirrors[0])
	if f := must(s.audit(t.Context())).Findings; f.Refusal != nil || f.Head != inFlight.Tree {
		t.Fatalf("a head of %d entries: %v", f.Head.Size, f.Refusal)
	}
}

// faultsOf checks the record in the recovery's directory as a trustee would, with these sources and the recovery's cut.
func (s *scene) faultsOf(edit func(*trust.Record), sources ...string) recheck.Faults {
	s.Helper()
	return s.checker(edit, sources...)(s.options.CutAt)
}

// checker is faultsOf for a trustee who may type any cut, or nil.
func (s *scene) checker(edit func(*trust.Record), sources ...string) func(typed *checkpoint.Tree) recheck.Faults {
	s.Helper()
	record := must(trust.ParseRecord(must(os.ReadFile(filepath.Join(s.options.Dir, recovery.RecordFile)))))
	edit(record)
	a := audit.Auditor{Setup: s.attempt("trustee", sources...).Setup}
	a.Draft.ReviveUntried = s.options.Ruling != nil && s.options.Ruling.ReviveUntried
	result := must(recheck.ExamineRecord(s.Context(), &a, record))
	return func(typed *checkpoint.Tree) recheck.Faults {
		a.CutAt = typed
		return recheck.FaultsOf(&a, result, record)
	}
}

func TestTheDocumentsOfARoundThatOnlyTheReplicasHoldAreKept(t *testing.T) {
	s := startOld(t, history.Standard)
	details, key := entry.NewDocument([]byte("person: A. Member")), s.Key("member")
	change := &entry.Change{Context: s.chain.Current().Effect().Context, Op: &entry.AddContact{
		Holder: s.Probe.Holder, Contact: entry.Contact{Key: key.Public(), Roles: entry.AllRoles, Details: details.Hash()},
	}}
	change.Sign(key)
	witnessed := s.grow(s.planted(), string(change.Bytes()), 1, s.witnesses...)
	named := document.Key{Index: witnessed.Size - 1, Hash: details.Hash()}
	s.check(must(document.Open(archive.DocumentDir(witnessed.dir))).Put(document.Document{Key: named, Data: details}))
	s.bringReplica(witnessed.dir)
	s.recoverAt(witnessed)
	holders := 0
	for _, m := range s.mirrors {
		if _, err := document.NewDir(archive.DocumentDir(s.history.Copy(m.name))).Get(named); err == nil {
			holders++
		}
	}
	if holders < s.chain.Current().Config.Mirrors.Quorum {
		t.Fatalf("the entry stands, and %d mirrors have its document", holders)
	}
}

func TestAMirrorThatServesOnlyTheEndOfARoundIsMadeGoodByAReplica(t *testing.T) {
	s := startOld(t, history.Standard)
	base := s.planted()
	witnessed := s.grow(base, "witnessed", 900, s.witnesses...)
	s.feed(witnessed, s.mirrors[0])
	withheld := fmt.Sprintf("/log/tile/entries/%03d", base.Size/256+1)
	intercept(func(_ *node, w http.ResponseWriter, r *http.Request) bool {
		if strings.HasPrefix(r.URL.Path, withheld) {
			w.WriteHeader(http.StatusNotFound)
			return true
		}
		return false
	}, s.mirrors[0])
	s.bringReplica(witnessed.dir)
	s.recoverAt(witnessed)
}
