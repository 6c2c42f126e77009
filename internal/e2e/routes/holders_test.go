package routes

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/e2e/site"
)

func TestAHolderIsToldWhatAChangeWouldEnd(t *testing.T) {
	s := newScene(t)
	s.run("route add 10.1.0.0/16 AS64496 --max-length 20 --key victim.key")
	s.run("route add 10.1.5.0/24 64500 --key victim.key")
	s.Expect(s.run("route add 10.1.5.0/24 AS64501 --key victim.key"), "!Warning")
	s.Expect(s.run("lookup 10.1.5.9"), "netname: OURS", "route 10.1.5.0/24 AS64500\nroute 10.1.5.0/24 AS64501\nroute 10.1.0.0/16 AS64496 max-length 20")
	s.Expect(s.run("lookup 10.1.5.9 --json"), `"record":\{"name":\{"kind":"holding","range":"10.1.0.0/16"`)
	for line, why := range map[string]string{
		"route add 10.1.0.0/16 banana": "not one AS number", "route add 10.1.0.0/16 AS1 --max-length 8": "from 16 to 32",
		"route add 10.1.0.0-10.1.0.2 AS1": "not one IPv4 or IPv6 prefix", "route add 10.2.0.0/24 AS1": "refused",
		"route remove 10.1.0.0/16 AS1": "there is no route", "route reverse 10.1.0.0/25 ns.example.net": "/8 to /24",
		"route reverse 10.1.0.0/24 ns;x.example": "not a host name", "route providers AS64496 AS64496": "its own provider",
		"route as-set add AS-MINE AS1": "begins with its holder's AS number", "route providers AS64496 none": "nothing of the kind",
		"record edit 10.1.0.0/16 --holding route-as1=banana": "does not give a route",
	} {
		s.refused(line+" --key victim.key", why)
	}
	s.Expect(s.run("route remove 10.1.5.0/24 AS64501 --key victim.key"), "Warning: it ends route 10.1.5.0/24 AS64501, and .* INVALID")

	s.Expect(s.run("transfer 10.1.128.0/17 --to OTHER --key victim.key --key other.key --out sale"), "Warning: it ends route 10.1.0.0/16 AS64496 max-length 20\n", "!10.1.5.0")
	s.Expect(s.run("change show sale"), "warning   it ends route 10.1.0.0/16")
	s.run("change submit sale", "--key", s.Keys.Registrars[0])
	s.run("transfer 10.1.128.0/17 --to VICTIM --key victim.key --key other.key", "--key", s.Keys.Registrars[0])
	s.Expect(s.run("export --format vrp"), `\{"prefix":"10.1.5.0/24","maxLength":24,"asn":64500,"ta":"[^"]+"\}`, "!10.1.0.0/16")
	s.run("route add 10.1.0.0/16 AS64499 --key victim.key")
	s.run("route remove 10.1.5.0/24 AS64500 --key victim.key")
	s.Expect(s.run("lookup 10.1.5.9"), "netname: OURS", "route 10.1.0.0/16 AS64499", "!AS64496", "!10.1.5.0/24")

	s.run("contact add VICTIM other.key --roles edit --key victim.key")
	s.run("holder set VICTIM routing-threshold=2 --key victim.key --key other.key")
	s.refused("route remove 10.1.0.0/16 AS64499 --key victim.key", "needs 2 of the holder's keys")
	s.run("route remove 10.1.0.0/16 AS64499 --key victim.key --out removal")
	s.run("change submit removal --key other.key")
}

func TestBINDLoadsTheReverseZones(t *testing.T) {
	program(t, "named-checkzone")
	s := newScene(t)
	s.run("route reverse 10.1.0.0/22 ns1.victim.example NS2.Victim.Example. --key victim.key")
	s.run("route reverse 2.1.10.in-addr.arpa ns.customer.example --key victim.key", "--ds", ds)
	s.run("route reverse 2001:db8::/32 ns1.victim.example --key victim.key", "--ds", ds)
	// Without "-i local" it would look the name servers up in the DNS.
	load := func(zone, file string) string {
		return s.output("named-checkzone", "-i", "local", "-k", "fail", "-o", "-", zone, file)
	}
	s.awaitFile("10.in-addr.arpa.zone", "customer")
	s.Expect(load("10.in-addr.arpa", "10.in-addr.arpa.zone"), "!FAILED", `3\.1\.10.*NS\s+ns2.victim`, `2\.1\.10.*DS\s+1 13 2`, `!2\.1\.10.*victim`)
	s.run("export --format zone --zone 1.0.0.2.ip6.arpa --zone-ns ns.registry.example --out six.zone")
	s.Expect(load("1.0.0.2.ip6.arpa", "six.zone"), "!FAILED", `8.b.d.0.1.0.0.2.ip6.arpa.*NS\s+ns1.victim`)

	s.write("domain.json", s.await("ns.customer.example", func() string { return string(site.Get(s.Followers[0].RDAP + "/domain/2.1.10.in-addr.arpa")) }))
	s.run("verify domain.json")

	s.Expect(s.run("route reverse 10.1.0.0/21 ns1.victim.example --key victim.key"), "!Warning")
	s.Expect(s.run("route reverse 10.1.0.0/16 ns1.victim.example --key victim.key"), "LEAVE OUT the reverse DNS of 10.1.2.0/24")
	s.Expect(s.run("route reverse 10.1.9.0/24 ns.customer.example --key victim.key"), "LEAVE OUT the reverse DNS of 10.1.9.0/24")
}

func TestBgpq4ExpandsASetOfAnySize(t *testing.T) {
	program(t, "bgpq4")
	s := newScene(t)
	var members strings.Builder
	for n := range 100_000 {
		fmt.Fprintf(&members, "AS%d\r\n", 4_200_000_000+n)
	}
	s.write("members", members.String())
	s.run("route as-set replace AS64496:AS-CUSTOMERS @members AS-VICTIM --key victim.key")
	size := site.Must(s.Client().Refresh(t.Context())).Tree.Size
	s.run("route as-set add as64496:as-customers AS64497 --key victim.key")
	if logged := site.Must(s.Client().Refresh(t.Context())).Tree.Size - size; logged > 10 {
		t.Errorf("one more member took %d entries", logged)
	}
	if listed := strings.Count(s.run("route as-set show AS64496:AS-CUSTOMERS"), "\n"); listed != 100_002 {
		t.Errorf("the set has %d members", listed)
	}
	for _, query := range []string{"AS64496", "2001:db8::1", "2001:db8::/32"} {
		if s.run("lookup --save proof", query); len(s.read("proof")) > 16<<10 {
			t.Errorf("the proof for %s has %d bytes", query, len(s.read("proof")))
		}
	}
	s.run("route as-set remove AS64496:AS-VICTIM AS-ELSEWHERE --key victim.key") // another registry's, with which there is no filter
	s.run("route add 2001:db8::/32 AS64496 --key victim.key")
	s.run("route add 10.1.0.0/16 AS64496 --key victim.key")

	bgpq4 := func(args string) string { // its default is a public host
		return s.output("bgpq4", append([]string{"-h", s.Followers[0].WHOIS, "-p"}, strings.Fields(args)...)...)
	}
	// A follower that is starved of time closes the connection, so each answer is waited for.
	for args, want := range map[string]string{
		"AS64496": "10.1.0.0/16\n", "-6 AS64496": "2001:db8::/32", "-6 AS-VICTIM": "2001:db8::/32", "-j -t AS-VICTIM": "4200099999", "AS64511:AS-LARGE": "10.2.0.0/16",
		"-A AS-VICTIM": "10.1.0.0/16\nip prefix-list NN permit 10.2.0.0/16\n", "-L 1 AS-VICTIM": "10.1.0.0/16",
	} {
		s.await(want, func() string { return bgpq4(args) })
	}
	s.run("export --format rpsl --out exported")
	s.Expect(s.read("exported"), `as-set: +AS-VICTIM\nowner-as: +AS64496\n`, "AS4200099999", "!page")
	s.Expect(s.run("import --dry-run exported"), " 6 routes, domains and sets")
	s.Expect(s.run("route as-set replace AS64496:AS-CUSTOMERS none --key victim.key"), "it ends the set")
}

func TestEditsOfASetApplyInOrderUntilItIsReplaced(t *testing.T) {
	s := newScene(t)
	s.run("holder bind NO-ADDRESSES=other.key", "--key", s.Keys.Trustees[0], "--key", s.Keys.Trustees[1], "--key", s.Keys.Trustees[2])
	var many strings.Builder
	for n := range 2_000 {
		fmt.Fprintf(&many, "AS%d\n", 200_000+n)
	}
	s.write("many", many.String())
	for _, step := range [][3]string{
		{"add", "AS1 AS2", "AS1\nAS2\n"}, {"remove", "AS1", "AS2\n"}, {"add", "AS1", "AS1\nAS2\n"}, {"replace", "AS3", "AS3\n"},
		{"replace", "@many", many.String()}, {"remove", "AS200000", strings.TrimPrefix(many.String(), "AS200000\n")},
		{"replace", "AS4 AS5", "AS4\nAS5\n"}, {"remove", "AS4", "AS5\n"},
	} {
		s.run("route as-set " + step[0] + " AS64511:AS-X " + step[1] + " --key other.key")
		if got := s.run("route as-set show AS64511:AS-X"); got != step[2] {
			t.Fatalf("after %s %s the set has %.80q", step[0], step[1], got)
		}
	}
	s.Expect(s.run("lookup AS64511 --json"), `\{"name":"AS64511:AS-X","members":\["AS5"\]\}`)
	s.refused("route as-set add AS64511:AS-X none --key other.key", "at least one member")
	s.run("route as-set remove AS64511:AS-LARGE AS60001 --key other.key")
	s.Expect(s.run("route as-set show AS64511:AS-LARGE"), "^AS60000\nAS60002\n")
	s.run("route as-set replace AS64496:AS-DRAFTED @many --out draft")
	s.run("change submit draft --key victim.key")
	s.Expect(s.run("route as-set show AS64496:AS-DRAFTED"), "^AS200000\n", "AS201999\n$")
	s.run("route as-set replace AS64511:AS-X none --key other.key")
	s.refused("route as-set show AS64511:AS-X", "has no set")
}

func TestCompareFailsOnProvidersThatNoHolderSigned(t *testing.T) {
	s := newScene(t)
	s.run("route providers AS64496 AS64500 --key victim.key")
	s.run("export --format vrp --out own.json")
	s.Expect(s.run("route compare own.json"), "Compared 1 of 1 published lists of providers: 0 unsigned")
	s.write("rpki.json", `{"roas":[],"aspas":[{"customer":"AS64496","providers":["AS64666"]}]}`)
	s.refused("route compare rpki.json", "providers of AS64496: AS64666, where VICTIM signed AS64500")
}
