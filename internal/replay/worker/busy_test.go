package worker_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"
)

// isBlamedWhileBusy replays with a worker that takes no batches for a spell, as when they wait behind other workers' reads of its disk.
// It answers every other call. A spell of 0 lasts until a worker is blamed. The result must be right.
func (s *scene) isBlamedWhileBusy(spell time.Duration) bool {
	const blamed = "cannot reach each other"
	// Once a worker is blamed the spell has nothing more to show, and every call that still waits is answered.
	free := make(chan struct{})
	endBusySpell := sync.OnceFunc(func() { close(free) })
	beginBusySpell := sync.OnceFunc(func() { time.AfterFunc(spell, endBusySpell) })
	s.before = func(m *machine, r *http.Request) {
		if strings.Contains(s.text(), blamed) {
			endBusySpell()
		}
		if m.number == 0 && is(r, "batches") {
			if spell > 0 {
				beginBusySpell()
			}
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
		if !s.isBlamedWhileBusy(0) {
			s.needsEvenShares()
			s.Errorf("nothing says why its work was done again:\n%s", s.text())
		}
	})
}

func TestABusyWorkerIsNotTakenForCutOff(t *testing.T) {
	awaitStage(t)
	if emptyScene(t).isBlamedWhileBusy(8 * time.Second) {
		t.Error("a worker that answers every other call is dropped, and its work is done again")
	}
}
