package worker_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"
)

// See journal/shuffle.md: the batches of a worker that serves its disk to many others wait behind their reads.
func TestKnownIssueABusyWorkerIsTakenForCutOff(t *testing.T) {
	s := newScene(t)
	free := make(chan struct{})
	beginBusySpell := sync.OnceFunc(func() { time.AfterFunc(10*time.Second, func() { close(free) }) })
	s.before = func(m *machine, r *http.Request) {
		if m.number == 0 && is(r, "batches") {
			beginBusySpell()
			hang(r, free)
		}
	}
	s.locations = []string{shared.Copy("mirror0")}
	s.add(4, s.locations...)
	s.expectRight()
	if strings.Contains(s.text(), "cannot reach each other") {
		t.Skip("known issue: its work is done again, though it would have answered")
	}
}
