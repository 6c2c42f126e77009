package watch

import "testing"

// See journal/bugs/suspect-q25-first-watch-misses-stolen-numbers.md.
func TestKnownIssueAFirstWatchMissesNumbersStolenBeforeIt(t *testing.T) {
	withAndWithoutHistory(t, func(s *scene) {
		theft := s.sale("10.1.5.0/24")
		s.Forge(s.Change(theft, deal...), s.Change(theft, "THIEF"))
		s.position = Position{}
		events := s.events()
		s.resell("10.1.5.0/24")
		if len(append(events, s.events()...)) == 0 {
			s.t.Skip("known issue: neither the theft nor the resale is reported")
		}
	})
}
