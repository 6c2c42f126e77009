package routes

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/rules"
)

func TestARecoveryLeavesASetAsItsHolderSignedIt(t *testing.T) {
	s := newScene(t)
	const set, highest = "AS64496:AS-CUSTOMERS", "3fff::/20"
	var many strings.Builder
	for n := range 20_000 {
		fmt.Fprintf(&many, "AS%d\n", 300_000+n)
	}
	s.write("many", many.String())
	s.run("route as-set add --key victim.key", set, "AS1", "AS2")
	s.forge(&entry.AddNumbers{Range: site.Block(highest)}, sale(entry.Pool, victim, highest),
		site.Must(rules.SetChange{Action: rules.SetReplace, Name: set, Text: "AS64666"}.Op(victim)))
	s.run("route as-set add --key victim.key", set, "@many")
	s.Expect(s.run("route as-set show", set), "^AS300000\n", "AS64666\n$")
	s.Expect(s.run("history AS64496"), set, "AS64666", "AS319999")
	s.Recover(0, "--source", s.Disk)
	s.Serve()
	if got := s.run("route as-set show", set); got != "AS1\nAS2\n"+many.String() {
		t.Errorf("the set has %d members", strings.Count(got, "\n"))
	}
	s.Expect(s.run("lookup AS64496"), "as-set "+set+", To list its members", "as-set AS64496:AS-VICTIM, AS-ELSEWHERE")
	s.Expect(s.run("lookup sets:AS64496-AS64511"), set, "AS64511:AS-LARGE")
	s.Expect(s.run("lookup --save proof set:"+set), "members: AS1 AS2 AS300000")
	s.Expect(s.run("verify --json proof"), "AS319999")
}
