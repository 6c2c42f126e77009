package whois

import (
	"regexp"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
)

func TestOnlyTheMostSpecificRoutesAndDomainAreListedWithoutCapitalL(t *testing.T) {
	r := servertest.New(t)
	r.Member("ALPHA", "10.1.0.0/16")
	r.Describe("ALPHA", entry.KindHolding, "10.1.7.0/24", "route-as3", "max-length 24", "route-as4", "max-length 24", "reverse-ns", "ns.inner.example")
	r.Describe("ALPHA", entry.KindHolding, "10.1.0.0/16", "route-as1", "max-length 16", "reverse-ns", "ns.outer.example")
	r.Describe("ALPHA", entry.KindHolding, "10.1.0.0/20", "route-as2", "max-length 20")
	s := serveFrom(t, r, server.Limits{})
	for query, want := range map[string]string{
		"10.1.7.1": "AS3 AS4 ns.inner.example", "10.1.1.1": "AS2 ns.outer.example", "10.1.99.1": "AS1 ns.outer.example",
		"-l 10.1.7.0/24": "AS2 ns.outer.example", "-x 10.1.0.0/20": "AS2", "-T route 10.1.7.1": "AS3 AS4",
		"-L 10.1.7.1": "AS3 AS4 ns.inner.example AS2 AS1 ns.outer.example",
	} {
		var got []string
		for _, match := range regexp.MustCompile(`(?m)^(?:origin|nserver): +(.*)`).FindAllStringSubmatch(s.ask(query), -1) {
			got = append(got, match[1])
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s gives %q, want %s", query, got, want)
		}
	}
}
