package worker_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
)

// It is an accepted limit, in docs/limits.md. See journal/shuffle.md: the batches of a worker that serves its disk to many others wait behind their reads.
func TestAWorkerTooBusyToTakeBatchesCostsOnlyTime(t *testing.T) {
	withFault(t, func(s *scene) {
		const blamed = "cannot reach each other"
		// It is busy just until a worker is blamed, and then answers every call that still waits.
		free := make(chan struct{})
		endBusySpell := sync.OnceFunc(func() { close(free) })
		s.before = func(m *machine, r *http.Request) {
			if strings.Contains(s.text(), blamed) {
				endBusySpell()
			}
			if m.number == 0 && is(r, "batches") {
				hang(r, free)
			}
		}
		s.locations = []string{shared.Copy("mirror0")}
		s.add(4, s.locations...)
		s.expectRight()
		select {
		case <-free:
		default:
			s.needsEvenShares()
			s.Errorf("nothing says why its work was done again:\n%s", s.text())
		}
	})
}
