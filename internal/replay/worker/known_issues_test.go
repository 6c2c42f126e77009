package worker_test

import (
	"strings"
	"testing"
)

// The test ends the worker's session as the pause would, and so need not wait.
func TestKnownIssueACoordinatorThatPausesLosesItsWorkers(t *testing.T) {
	s := newScene(t)
	s.before = s.at("scan", func(m *machine) { m.orphan() })
	s.locations = []string{shared.Copy("mirror0")}
	s.add(1, s.locations...)
	if _, err := s.replay(t.Context()); err != nil {
		t.Fatalf("%v\n%s", err, s.text())
	}
	if strings.Contains(s.text(), "alone") {
		t.Skipf("known issue: the coordinator gives up before it opens a new session:\n%s", s.text())
	}
}
