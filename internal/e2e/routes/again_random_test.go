package routes

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
)

// An allocation falls, and with it a member's random work there, which has returns to the pool among it.
func TestRepeatingEveryChangeGivesBackTheServedState(t *testing.T) {
	const block, asn = "10.77.0.0/23", "AS64500"
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, random := newScene(t), rand.New(rand.NewPCG(seed, 0))
			pick := func(from ...string) string { return from[random.IntN(len(from))] }
			for _, numbers := range []string{block, asn} {
				s.run("pool add "+numbers+" --key", s.Keys.Registrars[0])
			}
			ruling := s.stolenFromNow(s.Registrar().Public())
			s.move("VICTIM", block, asn)
			for n := range 50 {
				prefix, customer := pick(block, "10.77.0.0/24", "10.77.1.0/24"), pick("10.77.0.0/25", "10.77.1.0/25")
				origin, set := pick("AS1", "AS2", "AS3"), asn+pick(":AS-X", ":AS-Y")
				if random.IntN(12) == 0 {
					numbers := pick(prefix, asn)
					s.move("pool --drop-assignments", numbers)
					s.move("VICTIM", numbers)
				}
				// One that has nothing to edit or remove is refused.
				_, _ = s.try(pick(
					fmt.Sprintf("record create %s netname=N%d", customer, n), fmt.Sprintf("record edit %s descr=d%d", customer, n), "record delete "+customer,
					fmt.Sprintf("record create %s --holding descr=d%d", prefix, n), "record delete --holding "+prefix,
					"route add "+prefix+" "+origin, "route add "+prefix+" "+origin, "route remove "+prefix+" "+origin, "route providers "+asn+" "+origin,
					"route as-set add "+set+" "+origin, "route as-set remove "+set+" "+origin, "route as-set replace "+set+" "+pick(origin, "none"),
				) + " --key victim.key")
			}
			state := func() map[string]string {
				all := map[string]string{}
				for _, at := range []string{"10.77.0.1", "10.77.1.1", asn} {
					for _, record := range site.Must(s.Client().Records(t.Context(), site.Block(at))) {
						all[at+" "+record.Name.String()] = entry.NewFields(record.Fields).String()
					}
				}
				for _, set := range []string{asn + ":AS-X", asn + ":AS-Y"} {
					shown, _ := s.try("route as-set show " + set)
					members := slices.DeleteFunc(strings.Fields(shown), func(word string) bool { return !slices.Contains([]string{"AS1", "AS2", "AS3"}, word) })
					all[set] = fmt.Sprint(slices.Sorted(slices.Values(members)))
				}
				return all
			}
			served := state()
			s.Recover(0, "--source", s.Disk, "--ruling", ruling)
			s.Serve()
			for _, again := range s.repeatsOf("VICTIM") {
				s.run(again+" --drop-assignments --key victim.key --key", s.NewPoolKey)
			}
			if now := state(); !maps.Equal(now, served) {
				t.Errorf("the registry served %q, and the repeated changes give %q", served, now)
			}
		})
	}
}
