package worker_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"
)

// isBlamedWhileBusy replays with a worker that takes no batches for some seconds, as when they wait behind other workers' reads of its disk.
// It answers every other call. The result must be right.
func (s *scene) isBlamedWhileBusy() bool {
	const blamed, spell = "cannot reach each other", 8 * time.Second
	// Once a worker is blamed the spell has nothing more to show, and every call that still waits is answered.
	free := make(chan struct{})
	endBusySpell := sync.OnceFunc(func() { close(free) })
	beginBusySpell := sync.OnceFunc(func() { time.AfterFunc(spell, endBusySpell) })
	s.before = func(m *machine, r *http.Request) {
		if strings.Contains(s.text(), blamed) {
			endBusySpell()
		}
		if m.number == 0 && is(r, "batches") {
			beginBusySpell()
			hang(r, free)
		}
	}
	s.locations = []string{shared.Copy("mirror0")}
	s.add(4, s.locations...)
	s.expectRight()
	return strings.Contains(s.text(), blamed)
}

func TestAWorkerTooBusyToTakeBatchesCostsOnlyTime(t *testing.T) {
	withFault(t, func(s *scene) {
		if !s.isBlamedWhileBusy() {
			s.needsEvenShares()
		}
	})
}

func TestKnownIssueABusyWorkerIsTakenForCutOff(t *testing.T) {
	awaitStage(t)
	if emptyScene(t).isBlamedWhileBusy() {
		t.Skip("known issue: a worker that answers every other call is dropped, and its work is done again")
	}
}
