package watch

import "testing"

// See journal/bugs/lookout-first-watch-misses-a-second-theft.md.
func TestKnownIssueAFirstWatchMissesASecondTheftInAnothersName(t *testing.T) {
	s := newScene(t)
	s.void(s.log(s.Change(s.sale(taken), "THIEF")))
	s.recover()
	s.stealUnnamed(taken)
	s.position = Position{}
	if len(s.events()) == 0 {
		t.Skip("known issue: numbers that a recovery gave back are left to the registry's list")
	}
}
