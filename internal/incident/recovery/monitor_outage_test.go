package recovery_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/report"
	"meridian.example/cadastre/internal/incident/workdir"
)

// cutOldEntries has the mirrors drop requests for the log's first entries while the flag is set.
func (s *scene) cutOldEntries() *atomic.Bool {
	cut := new(atomic.Bool)
	for _, m := range s.mirrors {
		honest := *m.handler.Load()
		m.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if cut.Load() && (strings.HasSuffix(r.URL.Path, "/tile/entries/000") || strings.Contains(r.URL.Path, "/archive/segments/")) {
				panic(http.ErrAbortHandler)
			}
			honest.ServeHTTP(w, r)
		}))
	}
	return cut
}

func (s *scene) saveHonestRound(in *intruder.Intruder) {
	must(in.Log(s.rename("honest"), keys(s.Key(history.VictimKey))))
	s.save(in)
}

// wantStillWatching fails unless the monitor's first alarm is for a forgery that is saved now.
func (s *scene) wantStillWatching(in *intruder.Intruder, stopped <-chan error) {
	s.Helper()
	if len(stopped) > 0 {
		s.Fatalf("the monitor of an honest registry stopped: %v", <-stopped)
	}
	must(in.Log(s.rename("forged"), keys(s.Key("thief"))))
	s.save(in)
	s.wantAlarm(stopped, findings.AlarmForgery)
}

func TestAnOutageDuringTheMonitorsReplayRaisesNoAlarm(t *testing.T) {
	s, in, _ := breakIn(t)
	s.saveHonestRound(in)
	cut := s.cutOldEntries()
	cut.Store(true)
	following, stopped := s.monitorSaying(func(line string) {
		if strings.Contains(line, "nothing new can be checked") {
			cut.Store(false)
		}
	})
	<-following
	if cut.Load() {
		t.Fatalf("the monitor did not wait: %v", <-stopped)
	}
	s.wantStillWatching(in, stopped)
}

func TestAnOutageWhileEarlierVerdictsAreFetchedDoesNotStopTheMonitor(t *testing.T) {
	s, in, _ := breakIn(t)
	s.saveHonestRound(in)
	cut := s.cutOldEntries() // or the verdicts could be worked out again
	cut.Store(true)
	for _, m := range s.mirrors {
		rest := *m.handler.Load()
		m.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if cut.Load() && strings.Contains(r.URL.Path, "/quarantine") {
				panic(http.ErrAbortHandler)
			}
			rest.ServeHTTP(w, r)
		}))
	}
	following, stopped := s.monitorSaying(func(line string) {
		if strings.Contains(line, "nothing new can be checked") {
			cut.Store(false)
		}
	})
	<-following
	if cut.Load() {
		t.Fatalf("the monitor did not wait: %v", <-stopped)
	}
	s.wantStillWatching(in, stopped)
}

func TestAnAuditWithUnreadEntriesAccusesNobody(t *testing.T) {
	s, in, _ := breakIn(t)
	s.saveHonestRound(in)
	s.cutOldEntries().Store(true)
	s.options = s.attempt("audit")
	f := must(s.audit(t.Context())).Findings
	if len(f.Missing) == 0 || f.WrongSeal {
		t.Errorf("missing %v, wrong_seal %t", f.Missing, f.WrongSeal)
	}
	s.check(report.Write(s.options.Dir, f))
	if page := must(os.ReadFile(filepath.Join(s.options.Dir, report.File))); strings.Contains(string(page), "log holds forged changes") {
		t.Error("the report's headline says that the log holds forged changes")
	}
}

func TestMirrorsCannotHideAForgeryBehindEntriesThatTheyNeverSend(t *testing.T) {
	s, in, _ := breakIn(t)
	must(in.Log(s.rename("forged"), keys(s.Key("thief"))))
	s.save(in)
	s.cutOldEntries().Store(true)
	_, stopped := s.monitor()
	s.wantAlarm(stopped, findings.AlarmWithheld)
}

func TestAnOutageDuringTheCheckOfSealsDoesNotStopTheMonitor(t *testing.T) {
	s, in, _ := breakInAfter(t, 70_000) // the replay's last chunks stay in memory
	s.saveHonestRound(in)
	cut := s.cutOldEntries()
	var once sync.Once
	following, stopped := s.monitorSaying(func(line string) {
		if strings.Contains(line, "quarantined") {
			once.Do(func() {
				cut.Store(true)
				if err := os.RemoveAll(filepath.Join(s.options.Dir, workdir.CopyDir)); err != nil { // or no mirror is asked
					t.Error(err)
				}
			})
		} else if strings.Contains(line, "checking the seals") {
			cut.Store(false)
		}
	})
	<-following
	if cut.Load() && len(stopped) == 0 {
		t.Fatal("the check of seals read no old entries")
	}
	s.wantStillWatching(in, stopped)
}

func TestAMonitorThatLosesItsWholeNetworkRaisesNoAlarm(t *testing.T) {
	loseAfterARound(t, func(s *scene) []*node { return slices.Concat(s.witnesses, s.mirrors) })
}

func TestAnOutageOfTheMirrorsJustAfterARoundRaisesNoAlarm(t *testing.T) {
	loseAfterARound(t, func(s *scene) []*node { return s.mirrors })
}

func loseAfterARound(t *testing.T, lost func(*scene) []*node) {
	s, in, _ := breakIn(t)
	following, stopped := s.monitor()
	<-following
	// The network goes as the monitor first asks for a new round's entries. They are
	// held back until the round is saved, since the writer shares these nodes.
	asked, saved := make(chan struct{}), make(chan struct{})
	ask := sync.OnceFunc(func() { close(asked) })
	for _, m := range s.mirrors {
		honest := *m.handler.Load()
		m.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/tile/entries/") {
				ask()
				<-saved
				if m.down.Load() {
					panic(http.ErrAbortHandler)
				}
			}
			honest.ServeHTTP(w, r)
		}))
	}
	s.saveHonestRound(in)
	<-asked
	setDown(true, lost(s)...)
	close(saved)
	time.Sleep(6 * time.Second) // twice as long as entries may be withheld
	setDown(false, lost(s)...)
	s.wantStillWatching(in, stopped)
}
