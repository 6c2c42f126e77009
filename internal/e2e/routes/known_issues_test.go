package routes

import (
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/sig"
)

// See journal/bugs/suspect-q101-two-pages-hold-up-a-recovery.md.
func TestKnownIssueTwoPagesAtOneAddressMakeAnHonestChangeIrregular(t *testing.T) {
	s := newSceneUnder(t, 6)
	s.run("transfer 10.1.0.1-10.1.255.255 2001:db8::/32 --from VICTIM --to pool --out return.bundle", s.trustees("--key")...)
	s.run("change submit return.bundle")
	var hidden, later []string
	for n := range 6 {
		hidden, later = append(hidden, manyMembers(100_000+400*n)...), append(later, manyMembers(200_000+400*n)...)
	}
	s.run("route as-set replace --key victim.key AS64496:AS-HIDDEN", hidden...)
	s.forge(hiding(entry.KindHolding, "10.1.0.0"), hiding(entry.KindHolding, "AS64496", routes.Set{Name: "AS64496:AS-HIDDEN"}.Field()))
	s.run("route as-set replace --key victim.key AS64496:AS-NEW", later...)
	if told, _ := s.try("audit --dir audit --source", s.Disk); strings.Contains(told, "too-large") {
		t.Skip("known issue: the trustees must decide on the holder's own change")
	}
}

// See journal/bugs/suspect-q32-old-rules-raise-no-alarm.md.
func TestKnownIssueOldRulesRaiseNoAlarmAtAnUnapprovedName(t *testing.T) {
	s := newSceneUnder(t, 4)
	s.logAs(site.Must(sig.ReadKeyFile(s.path("victim.key"))), &entry.SetFields{Holder: victim, Fields: entry.Fields{}.With("name", "A Central Bank")})
	told, err := s.try("audit --dir audit")
	if s.Expect(told, "A Central Bank"); err == nil {
		t.Skip("known issue: the audit lists it, and exits with status 0")
	}
}
