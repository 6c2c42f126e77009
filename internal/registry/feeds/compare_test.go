package feeds

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
)

func TestAPublishedRouteIsUnsignedOnlyIfItAllowsWhatNoSignedOneDoes(t *testing.T) {
	var prefixes []number.Range
	for bits := 30; bits <= 32; bits++ {
		for first := uint64(0); first < 4; first += 1 << (32 - bits) {
			prefixes = append(prefixes, number.Prefix(number.IPv4, number.From64(10<<24+first), bits))
		}
	}
	allows := func(list []routes.Route, prefix number.Range) bool {
		announced, _ := routes.NewRoute(prefix, 64500, 0)
		return slices.ContainsFunc(list, func(r routes.Route) bool { return r.Covers(announced) && r.MaxLength >= announced.MaxLength })
	}
	random := rand.New(rand.NewPCG(3, 4))
	routeFor := func(prefix number.Range) routes.Route {
		r, _ := routes.NewRoute(prefix, 64500, 0)
		r, _ = routes.NewRoute(prefix, 64500, r.Prefix.Bits()+random.IntN(33-r.Prefix.Bits()))
		return r
	}
	for range 200 {
		w := newWorld("10.0.0.0/30")
		var signed []routes.Route
		for _, prefix := range prefixes {
			if r := routeFor(prefix); random.IntN(5) > 0 {
				w.apply(w.create(1, prefix, r.Field(), r.Value()))
				signed = append(signed, r)
			}
		}
		for _, prefix := range prefixes {
			published := []routes.Route{routeFor(prefix)}
			want := slices.ContainsFunc(prefixes, func(p number.Range) bool { return allows(published, p) && !allows(signed, p) })
			if unsigned, _ := Compare(w.State, published); (len(unsigned) > 0) != want {
				t.Fatalf("%v against the signed %v: unsigned is %v, want %v", published, signed, unsigned, want)
			}
		}
	}
}

func TestRoutesOfNumbersThatLeftTheRegistryAreNotCompared(t *testing.T) {
	w := newWorld("192.0.2.0/23")
	north := entry.HolderID{byte(w.size)}
	enrol := &entry.Enrol{Fields: entry.NewFields(map[string]string{entry.FieldHandle: "OTHER-REGISTRY-NORTH", fields.OtherRegistry: "north"})}
	if outcome := w.apply(enrol, &entry.Transfer{From: w.holders[1], To: north, Range: block("192.0.2.0/24")}); outcome.Err() != nil {
		t.Fatal(outcome.Err())
	}
	for prefix, want := range map[string]int{"192.0.2.0/24": 0, "192.0.3.0/24": 1, "192.0.2.0/23": 1} {
		route, _ := routes.NewRoute(block(prefix), 64511, 0)
		if unsigned, compared := Compare(w.State, []routes.Route{route}); len(unsigned) != want || compared != want {
			t.Errorf("%s: %v of %d are unsigned, want %d of %[4]d", prefix, unsigned, compared, want)
		}
	}
}

func TestPublishedProvidersThatNoHolderSignedAreListed(t *testing.T) {
	w := newWorld("AS1-AS3")
	w.apply(w.create(1, block("AS1"), routes.FieldProviders, "AS10 AS11"), w.create(1, block("AS3"), routes.FieldProviders, "AS0"))
	for aspas, want := range map[string]string{
		`"aspas":[{"customer_asid":1,"providers":[11,10]},{"customer_asid":4,"providers":[666]}]`:                                 "",
		`"aspas":[{"customer":"AS1","providers":["AS10"]},{"customer":"AS1","providers":["AS11"]},{"customer":3,"providers":[]}]`: "",
		`"aspas":[{"customer":"AS1","providers":["AS10","AS11"]},{"customer":"AS1","providers":["AS666"]}]`:                       "AS1 [AS10 AS11 AS666]",
		`"aspas":[{"customer_asid":1,"providers":[10]}]`:                                                                          "AS1 [AS10]",
		`"aspas":[{"customer_asid":2,"providers":[0]}]`:                                                                           "AS2 [AS0]",
		`"provider_authorizations":{"ipv4":[],"ipv6":[{"customer_asid":3,"providers":[666]}]}`:                                    "AS3 [AS666]",
		`"aspas":[{"client":1,"providers":[666]}]`:                                                                                "refused",
		`"aspas":[{"customer":1,"provider_set":[666]}]`:                                                                           "refused",
		`"aspas":[{"customer":1,"providers":[{"asid":666}]}]`:                                                                     "refused",
	} {
		got := ""
		published, err := ParseVRP([]byte(`{"roas":[],` + aspas + `}`))
		if err != nil {
			got = "refused"
		}
		unsigned, _ := CompareProviders(w.State, published.Providers)
		for _, u := range unsigned {
			got += fmt.Sprint(u.Customer, " ", u.Providers)
		}
		if got != want {
			t.Errorf("%s: got %q, want %q (%v)", aspas, got, want, err)
		}
	}
}
