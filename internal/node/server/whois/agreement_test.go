package whois

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
)

// sprinkle fills 10.1.0.0/20 with holdings, and with records, routes and delegations within and across them.
func sprinkle(r *servertest.Registry, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	alpha := r.Member("ALPHA", "10.1.0.0/21")
	for _, block := range []string{"10.1.8.0/24", "10.1.9.0/24", "10.1.10.0/23", "10.1.12.0/22"} {
		r.Do(&entry.Transfer{From: entry.Pool, To: alpha, Range: servertest.Range(block)}, "ALPHA", "registrar")
	}
	for range 12 {
		prefix := number.Prefix(number.IPv4, servertest.Range(fmt.Sprintf("10.1.%d.0", random.IntN(16))).First, 20+random.IntN(5))
		name, written := entry.Name{Kind: entry.KindHolding, Range: prefix}, entry.Fields{}.With("netname", "NET")
		switch random.IntN(5) {
		case 0, 1:
			written = entry.Fields{}.With("route-as64500", "max-length 24")
		case 2:
			written = entry.Fields{}.With(routes.FieldNameServers, fmt.Sprintf("ns%d.example", prefix.CommonBits()))
		case 3:
			name.Kind = entry.KindAssignment
		}
		change := r.Change(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: alpha, Name: name, Addresses: prefix, Fields: written}, "ALPHA")
		r.Forge(change, change)
	}
}

type shownObject struct {
	class, text string
	numbers     number.Range
	// place is that in its answer.
	place int
}

var (
	objectText = regexp.MustCompile(`(?m)^(inetnum|route|domain): +(.+)\n(?:.+\n)+`)
	nextPage   = regexp.MustCompile(`Next query: (.+)`)
)

// objects returns those of every page, each of which must verify.
func (s service) objects(query string) (all []shownObject) {
	for next := []string{"", query}; next != nil; {
		answer := s.ask(next[1])
		for _, match := range objectText.FindAllStringSubmatch(answer, -1) {
			numbers, err := routes.ParseZone(match[2])
			if err != nil {
				numbers = servertest.Range(strings.ReplaceAll(match[2], " ", ""))
			}
			all = append(all, shownObject{match[1], match[0], numbers, len(all)})
		}
		next = nextPage.FindStringSubmatch(answer)
	}
	return all
}

func textsOf(objects []shownObject, wanted func(shownObject) bool) (texts []string) {
	for _, o := range objects {
		if wanted(o) {
			texts = append(texts, o.text)
		}
	}
	slices.Sort(texts)
	return texts
}

func TestEveryFlagAgreesWithTheExactLookups(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	var prefixes []number.Range
	for bits := 20; bits <= 24; bits++ {
		for third := 0; third < 16; third += 1 << (24 - bits) {
			prefixes = append(prefixes, servertest.Range(fmt.Sprintf("10.1.%d.0/%d", third, bits)))
		}
	}
	for seed := range uint64(6) {
		r := servertest.New(t)
		sprinkle(r, seed)
		s := serveFrom(t, r, server.Limits{})
		var all []shownObject
		for _, prefix := range prefixes {
			all = append(all, s.objects("-x -T inetnum,route "+prefix.String())...)
			if prefix.CommonBits() == 24 {
				all = append(all, s.objects(routes.ZoneName(prefix))...)
			}
		}
		for _, asked := range append(prefixes[:15:15], prefixes[15], prefixes[23]) {
			inside := func(o shownObject) bool { return asked.Contains(o.numbers) && asked != o.numbers }
			outermost := func(o shownObject) bool {
				return inside(o) && !slices.ContainsFunc(all, func(p shownObject) bool {
					return p.class == o.class && inside(p) && p.numbers.Contains(o.numbers) && (p.numbers != o.numbers || p.place > o.place)
				})
			}
			around := s.objects("-L -T inetnum " + asked.String())
			for i := 1; i < len(around); i++ {
				if !around[i-1].numbers.Contains(around[i].numbers) {
					t.Errorf("seed %d: -L %s gives %s before %s", seed, asked, around[i-1].numbers, around[i].numbers)
				}
			}
			for format, wanted := range map[string]func(shownObject) bool{
				"-M %s": inside, "-m %s": outermost, "-M %s limit=2": inside, "-m %s limit=1": outermost,
				"-M -T route %s":          func(o shownObject) bool { return o.class == "route" && inside(o) },
				"-M -T domain %s limit=1": func(o shownObject) bool { return o.class == "domain" && inside(o) },
				"-x -T domain %s":         func(o shownObject) bool { return o.class == "domain" && o.numbers == asked },
				"-L -T inetnum,route %s":  func(o shownObject) bool { return o.class != "domain" && o.numbers.Contains(asked) },
			} {
				query := fmt.Sprintf(format, asked)
				if got, want := textsOf(s.objects(query), func(shownObject) bool { return true }), textsOf(all, wanted); !slices.Equal(got, want) {
					t.Errorf("seed %d: %s gives %d objects, want %d:\n%q\n%q", seed, query, len(got), len(want), got, want)
				}
			}
		}
	}
}

func TestAListHasTheZonesOfPrefixesThatReachOverItsEnds(t *testing.T) {
	r := servertest.New(t)
	r.Member("ALPHA", "10.1.0.0/16")
	for _, prefix := range []string{"10.1.0.0/22", "10.1.4.0/22", "10.1.4.0/23"} {
		r.Describe("ALPHA", entry.KindHolding, prefix, routes.FieldNameServers, "ns"+prefix[len(prefix)-2:]+".example")
	}
	s := serveFrom(t, r, server.Limits{})
	var all []shownObject
	for third := range 8 {
		all = append(all, s.objects(fmt.Sprintf("%d.1.10.in-addr.arpa", third))...)
	}
	for last := range 9 {
		for first := range last {
			asked := servertest.Range(fmt.Sprintf("10.1.%d.0-10.1.%d.255", first, last))
			want := textsOf(all, func(o shownObject) bool { return asked.Contains(o.numbers) })
			for _, flags := range []string{"-m ", "-M -T domain "} {
				if got := textsOf(s.objects(flags+asked.String()), func(o shownObject) bool { return o.class == "domain" }); !slices.Equal(got, want) {
					t.Errorf("%s%s gives %d zones, want %d", flags, asked, len(got), len(want))
				}
			}
		}
	}
}

func TestNothingThatExistsIsProvenAbsentUnderAnotherKey(t *testing.T) {
	r := servertest.Sample(t)
	r.Describe("ALPHA", entry.KindHolding, "10.1.65.0/24", routes.FieldNameServers, "ns.shop.example")
	s := serveFrom(t, r, server.Limits{})
	for _, query := range []string{"-x 65.1.10.in-addr.arpa", "-L 65.1.10.in-addr.arpa", "-T as-block AS64497", "-l AS64497", "AS-EXAMPLE"} {
		if answer := s.ask(query); strings.Contains(answer, errNotFound.advice) {
			t.Errorf("%s gives:\n%.200s", query, answer)
		}
	}
}

func TestAHoldersListHasTheRecordThatStandsForTwoHoldings(t *testing.T) {
	r := servertest.New(t)
	alpha := r.Member("ALPHA", "10.1.0.0/17")
	r.Do(&entry.Transfer{From: entry.Pool, To: alpha, Range: servertest.Range("10.1.128.0/17")}, "ALPHA", "registrar")
	r.Describe("ALPHA", entry.KindHolding, "10.1.0.0/16", "netname", "BOTH")
	s := serveFrom(t, r, server.Limits{})
	for _, query := range []string{"-i org alpha", "-i org alpha limit=1", "-M 10.0.0.0/15"} {
		got := slices.DeleteFunc(s.objects(query), func(o shownObject) bool { return !strings.Contains(o.text, "ALPHA") })
		if len(got) != 1 || got[0].numbers != servertest.Range("10.1.0.0/16") {
			t.Errorf("%s gives %v", query, got)
		}
	}
}
