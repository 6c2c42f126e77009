package irr

import (
	"regexp"
	"strconv"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/registry/feeds"
	"meridian.example/cadastre/internal/registry/routes"
)

func FuzzAnswer(f *testing.F) {
	r := servertest.SampleUnder(f, 6)
	a := routes.Set{Name: "AS64496:AS-A", Members: []string{"AS0", "AS1", "AS64496:AS-B"}}
	b := routes.Set{Name: "AS64496:AS-B", Members: []string{"AS2", a.Name, "AS64496:AS-ENDED"}}
	r.Describe("ALPHA", entry.KindHolding, "AS64496", a.Field(), a.Value(), b.Field(), b.Value())
	r.Describe("ALPHA", entry.KindHolding, "10.1.0.0/20", "route-as1", "max-length 24", "route-as2", "max-length 20")
	r.Describe("ALPHA", entry.KindHolding, "10.1.16.0/20", "route-as0", "max-length 20")
	r.Describe("ALPHA", entry.KindHolding, "2001:db8::/32", "route-as2", "max-length 32")
	index := feeds.NewIndex(r.View().State)
	const withheld = "no reply"
	known := map[string]string{
		"!gas1": "A12\n10.1.0.0/20\nC\n", "!6AS1": success, "!gAS0": success, "!a": noSetName, "!s-lc": "A2\nT\nC\n", "!iAS-A": withheld, "!sT": success, "!sU": withheld, "!a4AS64496:AS-C": notFound,
		"!ias64496:as-a": "A21\nAS0 AS1 AS64496:AS-B\nC\n", "!iAS64496:AS-A,1": "A12\nAS0 AS1 AS2\nC\n",
		"!aAS64496:AS-B": "A26\n10.1.0.0/20 2001:db8::/32\nC\n", "!a6AS64496:AS-A": "A14\n2001:db8::/32\nC\n",
	}
	for query := range known {
		f.Add(query)
	}
	framed := regexp.MustCompile(`^(?:A(\d+)\n(.*\n)C|C|D|F .*)\n$`)
	f.Fuzz(func(t *testing.T, query string) {
		reply, err := (&session{source: "T"}).answer(index, query)
		if want, isKnown := known[query]; err != nil && (!isKnown || want == withheld) {
			return
		} else if err != nil {
			t.Fatalf("%q gets no reply: %v", query, err)
		}
		parts := framed.FindStringSubmatch(reply)
		if want := known[query]; parts == nil || parts[1] != "" && parts[1] != strconv.Itoa(len(parts[2])) || want != "" && reply != want {
			t.Errorf("%q gets %q", query, reply)
		}
	})
}
