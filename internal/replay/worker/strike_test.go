package worker_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
)

// withFault plays a scene in which a fault strikes the first worker. A worker that happens to be slow has its
// work given to others, and may never get the call that the fault waits for. Only then is the scene played anew.
func withFault(t *testing.T, play func(*scene)) {
	const takes = 5
	awaitStage(t)
	for range takes {
		missed := false
		passed := t.Run("take", func(t *testing.T) {
			defer func() { missed = t.Skipped() }()
			play(emptyScene(t))
		})
		if !passed || !missed {
			return
		}
	}
	t.Errorf("the fault missed %d times: run with -v to see why", takes)
}

// at returns a hook that runs fault once, at the first such call to the first worker.
func (s *scene) at(moment string, fault func(*machine)) func(*machine, *http.Request) {
	s.moment = moment
	var once sync.Once
	return func(m *machine, r *http.Request) {
		if m.number == 0 && is(r, moment) {
			once.Do(func() {
				s.struck.Store(true)
				fault(m)
			})
		}
	}
}

// needs ends a take in which chance did not bring about what is to be tested. One that has failed stays so.
func (s *scene) needs(happened bool, what string) {
	s.Helper()
	if !happened {
		s.Skipf("it needs %s:\n%s", what, s.text())
	}
}

func (s *scene) needsFault() {
	s.Helper()
	s.needs(s.moment == "" || s.struck.Load(), "a call of "+s.moment+" to the first worker")
}

// needsEvenShares ends a take in which the first worker held no span, or work was done twice for another cause than the fault.
func (s *scene) needsEvenShares() {
	s.Helper()
	text := s.text()
	beforeFault, _, _ := strings.Cut(text, "going on")
	s.needs(s.held.Load() && !strings.Contains(beforeFault, "rebuilding") && !strings.Contains(text, "stopped answering"), "workers of even speed")
}
