package recovery_test

import (
	"testing"

	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/history"
)

// Only the open round contains a quorum's answers, and a quorum excludes it too.
func TestLiarsAndARoundThatTheFenceCutShortCostARulingAndNothingSaved(t *testing.T) {
	s := start(t, history.Standard)
	base := s.planted()
	saved := s.grow(base, "saved", 30, s.witnesses...)
	s.feed(saved, s.mirrors...)
	open := s.grow(saved, "open", 7, s.witnesses[:10]...)
	s.claim(s.grow(base, "invented", 5), s.witnesses[31:]...)
	s.options.Sources.Locations = []string{open.dir}
	s.giveUp(audit.Scattered, saved)
}
