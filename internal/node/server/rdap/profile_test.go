package rdap

import (
	"bytes"
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/routes"
)

type link struct{ Value, Rel, Href, Type string }

type notice struct {
	Type  string
	Links []link
}

// An object is as much of any response as the NRO profile speaks of.
type object struct {
	RDAPConformance, Status, Roles           []string
	ObjectClassName, Handle, Title, Port43   string
	Name, ParentHandle, LDHName              string
	StartAddress, EndAddress, IPVersion      string
	StartAutnum, EndAutnum                   *uint32
	ErrorCode                                int
	Cidrs                                    []any `json:"cidr0_cidrs"`
	Links                                    []link
	Notices                                  []notice
	VCardArray                               []json.RawMessage
	Entities, Networks, Autnums, Nameservers []object
	Network                                  *object
	Description                              []string
}

func href(links []link, rel string) string {
	for _, l := range links {
		if l.Rel == rel && l.Value != "" {
			return l.Href
		}
	}
	return ""
}

func (o object) notice(rel string) string {
	for _, n := range o.Notices {
		if to := href(n.Links, rel); to != "" {
			return to
		}
	}
	return ""
}

func (o object) walk(visit func(object)) {
	if o.ObjectClassName != "" {
		visit(o)
	}
	for _, inner := range slices.Concat(o.Entities, o.Networks, o.Autnums) {
		inner.walk(visit)
	}
	if o.Network != nil {
		o.Network.walk(visit)
	}
}

// checkProfile holds a response to the NRO RDAP profile of January 2021, by section.
func checkProfile(t testing.TB, name string, body []byte) (top object) {
	t.Helper()
	need := func(section string, ok bool) {
		if !ok {
			t.Errorf("%s breaks section %s of the profile:\n%.1500s", name, section, body)
		}
	}
	need("4.1", json.Unmarshal(body, &top) == nil)
	for _, id := range []string{"rdap_level_0", "nro_rdap_profile_0", "cidr0", "nro_rdap_profile_asn_hierarchical_0"} {
		need("4.1", slices.Contains(top.RDAPConformance, id))
	}
	need("4.3", top.notice("terms-of-service") != "" && top.notice("inaccuracy-report") != "")
	need("7", top.Title == http.StatusText(top.ErrorCode) && (top.ErrorCode == 0 || len(top.Description) > 0))
	need("8", href(top.Links, "next") == "" || slices.ContainsFunc(top.Notices, func(n notice) bool { return strings.Contains(n.Type, "truncated") }))
	for _, nested := range top.Entities {
		need("5.1.2", nested.Networks == nil && nested.Autnums == nil)
	}
	top.walk(func(o object) {
		need("4.2", href(o.Links, "self") != "" && o.Links[0].Type == mediaType)
		need("5.1.2", (o.Networks == nil || len(o.Networks) > 0) && (o.Autnums == nil || len(o.Autnums) > 0))
		switch o.ObjectClassName {
		case "entity":
			permitted, email := checkCard(o.VCardArray)
			need("5.1.1", permitted)
			need("5.3", email || !slices.Contains(o.Roles, "abuse"))
			return
		case "domain":
			need("5.2", o.LDHName != "" && o.Network != nil && len(o.Nameservers) > 0)
			for _, named := range append(o.Nameservers, o) {
				need("3.1", strings.HasSuffix(named.LDHName, "."))
			}
			return
		case "autnum":
			need("5.5", o.Handle != "" && o.StartAutnum != nil && o.EndAutnum != nil)
		default:
			need("5.4", o.Handle != "" && o.StartAddress != "" && o.EndAddress != "" && o.IPVersion != "" && len(o.Cidrs) > 0)
		}
		need("4.5", slices.Equal(o.Status, []string{"active"}) || slices.Equal(o.Status, []string{"administrative"}))
	})
	return top
}

func checkCard(card []json.RawMessage) (permitted, email bool) {
	types := map[string][]any{"version": nil, "kind": nil, "fn": nil, "adr": {"work", "home"}, "email": {"work", "home"}, "tel": {"voice", "fax"}}
	var properties [][4]any
	if len(card) != 2 || json.Unmarshal(card[1], &properties) != nil {
		return false, false
	}
	kind := false
	for _, p := range properties {
		name, parameters := p[0].(string), p[1].(map[string]any)
		allowed, known := types[name]
		for key, value := range parameters {
			known = known && (key == "pref" || key == "label" && name == "adr" || key == "type" && slices.Contains(allowed, value))
		}
		if !known || p[2] != "text" || name == "adr" && parameters["label"] == nil {
			return false, false
		}
		kind, email = kind || name == "kind" && (p[3] == "org" || p[3] == "group"), email || name == "email"
	}
	return kind, email
}

// checkProfile has the sections on what a response holds. These are on which response a query gets.
func TestEachQueryGetsTheResponseThatTheProfileDemands(t *testing.T) {
	s := serve(t, server.Limits{})
	s.Describe("ALPHA", entry.KindHolding, "10.1.64.0/22", routes.FieldNameServers, "ns.shop.example")
	s.Describe("BETA", entry.KindHolding, "10.2.0.0/16", routes.FieldNameServers, "ns.beta.example")
	s.Describe("BETA", entry.KindHolding, "10.2.1.0/24", routes.FieldNameServers, "ns.town.example")
	s.Describe("ALPHA", entry.KindHolding, "2001:db8:40::/43", routes.FieldNameServers, "ns.six.example")
	s.Do(&entry.AddNumbers{Range: servertest.Range("AS100-AS199")}, "registrar")
	abroad := s.Member("OTHER-REGISTRY-ARIN", "10.7.0.0/16")
	s.Do(&entry.SetFields{Holder: abroad, Fields: entry.NewFields(map[string]string{fields.OtherRegistry: "arin", fields.OtherRDAP: "https://rdap.arin.example"})}, "OTHER-REGISTRY-ARIN", "registrar")
	for _, numbers := range []string{"10.6.0.0/16", "AS150"} {
		s.Do(&entry.Transfer{From: entry.Pool, To: abroad, Range: servertest.Range(numbers)}, "OTHER-REGISTRY-ARIN", "registrar")
	}
	for _, c := range []struct {
		section, path string
		status        int
		want          string
	}{
		{"4.5, delegated", "/ip/10.2.0.1", 200, "10.2.0.0/16 active"},
		{"5.3", "/ip/10.1.1.5", 200, "10.1.1.0-10.1.1.11 active registrant abuse"},
		{"6.1.1, partly delegated to it", "/ip/10.0.0.0/7", 200, "10.0.0.0/7 administrative"},
		{"6.1.1, partly left", "/ip/10.4.0.0/14", 200, "10.4.0.0/14 administrative"},
		{"6.1.1, left", "/ip/10.7.0.1", 302, ""},
		{"6.1.1, left in two transfers", "/ip/10.6.0.0/15", 302, ""},
		{"6.1.1, free", "/ip/10.0.0.1", 200, "10.0.0.0/16 administrative"},
		{"6.1.1, never its own", "/ip/192.0.2.1", 404, ""},
		{"6.1.2.1, left", "/autnum/150", 302, ""},
		{"6.1.2.1, never its own", "/autnum/1", 404, ""},
		{"6.1.2.2, free", "/autnum/100", 200, "AS100-AS149 administrative"},
		{"5.2", "/domain/2.10.in-addr.arpa.", 200, "2.10.in-addr.arpa. ns.beta.example. 10.2.0.0/16"},
		{"5.2, within a network", "/domain/65.1.10.in-addr.arpa", 200, "65.1.10.in-addr.arpa. ns.shop.example. 10.1.0.0/16"},
		{"6.2, left", "/domain/1.7.10.in-addr.arpa", 302, ""},
		{"6.2, the closest encloser", "/domain/9.2.10.in-addr.arpa", 200, "2.10.in-addr.arpa. ns.beta.example. 10.2.0.0/16"},
		{"6.2, of an address", "/domain/5.1.2.10.in-addr.arpa", 200, "1.2.10.in-addr.arpa. ns.town.example."},
		{"6.2, of a name that is no zone", "/domain/0-25.1.2.10.in-addr.arpa", 200, "1.2.10.in-addr.arpa. ns.town.example."},
		{"6.2, one of a prefix's zones", "/domain/1.5.0.0.8.b.d.0.1.0.0.2.ip6.arpa", 200, "5.0.0.8.b.d.0.1.0.0.2.ip6.arpa. ns.six.example."},
		{"6.2, no encloser", "/domain/9.1.10.in-addr.arpa", 404, ""},
		{"6.2, only the root", "/domain/x.in-addr.arpa", 404, ""},
		{"6.2, forward", "/domain/example.com", 501, ""},
		{"6.3", "/nameserver/ns.beta.example", 501, "domain"},
		{"6.4", "/help", 200, ""},
	} {
		o := checkProfile(t, c.path, s.get(c.path, c.status))
		got := slices.Concat([]string{cmp.Or(o.LDHName, o.Handle)}, o.Status, o.Description)
		for _, host := range o.Nameservers {
			got = append(got, host.LDHName)
		}
		if o.Network != nil {
			got = append(got, o.Network.Handle)
		}
		for _, e := range o.Entities {
			got = append(got, e.Roles...)
		}
		if !strings.Contains(strings.Join(got, " "), c.want) {
			t.Errorf("section %s: %s gives %q, want %q", c.section, c.path, got, c.want)
		}
	}
}

func TestSelfLinksLeadToTheirObjects(t *testing.T) {
	s := serve(t, server.Limits{})
	s.Describe("BETA", entry.KindAssignment, "10.2.0.0/24", "abuse-mailbox", "abuse@beta.example")
	s.Describe("BETA", entry.KindHolding, "10.2.0.0/16", routes.FieldNameServers, "ns.beta.example")
	paths := []string{"/ip/10.2.0.1", "/domain/0.2.10.in-addr.arpa"}
	for _, c := range responses {
		if c.status == 200 {
			paths = append(paths, c.path)
		}
	}
	for _, path := range paths {
		checkProfile(t, path, s.get(path, 200)).walk(func(o object) {
			self := strings.TrimPrefix(href(o.Links, "self"), s.base)
			if got := checkProfile(t, self, s.get(self, 200)); got.Handle != o.Handle || got.ObjectClassName != o.ObjectClassName {
				t.Errorf("in %s, the self link of %s leads to %s", path, o.Handle, got.Handle)
			}
		})
	}
}

func TestRegistrysOwnLinksAreProven(t *testing.T) {
	s := serve(t, server.Limits{})
	set := func(terms, report, port43 string) (object, []byte) {
		fields := map[string]string{entry.FieldHandle: "POOL", "terms-of-service": terms, "inaccuracy-report": report, "port43": port43}
		op := &entry.SetFields{Holder: entry.Pool, Fields: entry.NewFields(fields)}
		s.Store(op, op.Fields, "registrar")
		body := s.get("/ip/10.1.1.5", 200)
		return checkProfile(t, terms, body), body
	}
	got, _ := set("javascript:alert(1)", "https://a.example/two words", "whois.example:43")
	if got.notice("terms-of-service") != s.base+"/help" || got.notice("inaccuracy-report") != s.base+poolPath || got.Port43 != "" {
		t.Errorf("malformed values were used: %+v", got)
	}
	s.get(poolPath, 200)

	got, body := set("https://registry.example/terms?a&b", "mailto:data@registry.example", "whois.registry.example")
	_, refusal := s.do(http.MethodPost, "/help") //nolint:bodyclose // do closes it
	for _, o := range []object{got, checkProfile(t, "a refusal", refusal)} {
		if o.notice("terms-of-service") != "https://registry.example/terms?a&b" || o.notice("inaccuracy-report") != "mailto:data@registry.example" ||
			o.Port43 != "whois.registry.example" {
			t.Errorf("%+v", o)
		}
	}
	if _, err := Verify(s.Trust, bytes.ReplaceAll(body, []byte("data@registry"), []byte("data@thief"))); err == nil {
		t.Error("accepted another address for reports")
	}
}
