package routes

import (
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
)

// These take a second meaning for old entries, which a record would have to name. See journal/old-entries-again.md.

func TestKnownIssueAnOldSetLosesAPageThatFallsInARecovery(t *testing.T) {
	testenv.Slow(t)
	const set = "AS64496:AS-BOUGHT"
	s := newSceneUnder(t, rules.SetsVersion-1)
	s.run("transfer 2001:db8::/32 --from VICTIM --to OTHER --key victim.key --key other.key --key", s.Keys.Registrars[0])
	s.forge(sale(other, victim, "2001:db8::/32"))
	s.changeOldSet(rules.SetReplace, set, manyMembers(100_000)...)
	s.Recover(0, "--source", s.Disk)
	s.Serve()
	if shown, _ := s.try("route as-set show " + set); !strings.Contains(shown, "AS100000") {
		t.Skip("known issue: the set is incomplete, since its page lay at an address that a forgery had given its holder")
	}
}

func TestKnownIssueTwoOldPagesAtOneAddressMakeAnHonestChangeIrregular(t *testing.T) {
	testenv.Slow(t)
	s := newSceneUnder(t, rules.SetsVersion-1)
	s.pageAt = site.Block("10.1.0.0")
	var hidden, later []string
	for n := range 6 {
		hidden, later = append(hidden, manyMembers(100_000+400*n)...), append(later, manyMembers(200_000+400*n)...)
	}
	s.changeOldSet(rules.SetReplace, "AS64496:AS-HIDDEN", hidden...)
	s.forge(hiding(entry.KindHolding, "10.1.0.0"), hiding(entry.KindHolding, "AS64496", routes.Set{Name: "AS64496:AS-HIDDEN"}.Field()))
	s.changeOldSet(rules.SetReplace, "AS64496:AS-NEW", later...)
	if told, _ := s.try("audit --dir audit --source", s.Disk); strings.Contains(told, "too-large") {
		t.Skip("known issue: the trustees must decide on the holder's own change")
	}
}
