package worker_test

import (
	"net/http"
	"strings"
	"testing"
)

// It is an accepted limit, in docs/limits.md. See journal/shuffle.md: the batches of a worker that serves its disk to many others wait behind their reads.
func TestAWorkerTooBusyToTakeBatchesCostsOnlyTime(t *testing.T) {
	s := newScene(t)
	never := make(chan struct{})
	s.before = func(m *machine, r *http.Request) {
		if m.number == 0 && is(r, "batches") {
			hang(r, never)
		}
	}
	s.locations = []string{shared.Copy("mirror0")}
	s.add(4, s.locations...)
	s.expectRight()
	if !strings.Contains(s.text(), "cannot reach each other") {
		t.Errorf("nothing says why its work was done again:\n%s", s.text())
	}
}
