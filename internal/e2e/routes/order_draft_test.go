package routes

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/sig"
)

// In each case the holder's key signs the order's draft and submits it first, and then undoes it.
// KEY and NET stand for a key and a block of that case's own.
func TestAHolderThatSubmitsAnOrdersDraftFirstDoesNotStopIt(t *testing.T) {
	s := newScene(t)
	const clerk, set = "contact add VICTIM KEY --roles edit", "AS64496:AS-ORDERED"
	for i, c := range []struct{ before, order, undo, lookup, want string }{
		{"", "record create NET netname=ORDERED", "record edit NET netname=MINE", "NET", "ORDERED"},
		{"record create NET netname=BAD", "record delete NET", "record create NET netname=BAD", "NET", "!BAD"},
		{"", "holder set VICTIM remarks=ORDERED", "holder set VICTIM remarks=MINE", "VICTIM", "ORDERED"},
		{"", clerk, "contact remove VICTIM KEY", "VICTIM", "HEX"},
		{clerk, "contact remove VICTIM KEY", clerk, "VICTIM", "!HEX"},
		{clerk, "contact grant VICTIM KEY transfer", "contact revoke VICTIM KEY transfer", "VICTIM", "HEX.*edit,transfer"},
		{clerk + ",transfer", "contact revoke VICTIM KEY transfer", "contact grant VICTIM KEY transfer", "VICTIM", "!HEX.*transfer"},
		{"", "route add NET AS64666", "route remove NET AS64666", "NET", "AS64666"},
		{"route add NET AS64666", "route remove NET AS64666", "route add NET AS64666", "NET", "!AS64666"},
		{"", "route as-set add " + set + " AS101 AS102", "route as-set remove " + set + " AS101", "set:" + set, "AS101"},
		{"", "route as-set remove " + set + " AS101", "route as-set add " + set + " AS101", "set:" + set, "!AS101"},
		{"", "route as-set replace " + set + " AS103", "route as-set add " + set + " AS101", "set:" + set, "!AS101"},
		{"", "holder threshold VICTIM transfer 2", "holder threshold VICTIM transfer 1", "VICTIM --json", `"transfer_threshold": ?2`},
	} {
		key, order := fmt.Sprint(i, ".key"), fmt.Sprint(i, ".change")
		s.run("key new", key)
		fill := strings.NewReplacer("KEY", key, "NET", fmt.Sprintf("10.1.%d.0/24", i+1), "HEX", site.Must(sig.ReadKeyFile(s.path(key))).Public().String()).Replace
		if c.before != "" {
			s.run(fill(c.before), "--key", "victim.key")
		}
		s.run(fill(c.order)+" --out "+order, s.trustees("--key")[:2]...)
		s.write("copy.change", s.read(order))
		s.run("change submit copy.change --key victim.key")
		s.run(fill(c.undo), "--key", "victim.key")
		s.run("change submit --yes "+order, s.trustees("--key")[2:]...)
		s.Expect(s.run("lookup "+fill(c.lookup)), fill(c.want))
	}
}
