package rdap

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
)

type link struct{ Value, Rel, Href, Type string }

// An object is as much of any response as the NRO profile speaks of.
type object struct {
	RDAPConformance, Status, Roles         []string
	ObjectClassName, Handle, Title, Port43 string
	Name, ParentHandle                     string
	StartAddress, EndAddress, IPVersion    string
	StartAutnum, EndAutnum                 *uint32
	ErrorCode                              int
	Cidrs                                  []any `json:"cidr0_cidrs"`
	Links                                  []link
	Notices                                []struct{ Links []link }
	VCardArray                             []json.RawMessage
	Entities, Networks, Autnums            []object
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
	need("7", top.Title == http.StatusText(top.ErrorCode))
	top.walk(func(o object) {
		need("4.2", href(o.Links, "self") != "" && o.Links[0].Type == mediaType)
		need("5.1.2", (o.Networks == nil || len(o.Networks) > 0) && (o.Autnums == nil || len(o.Autnums) > 0))
		switch o.ObjectClassName {
		case "entity":
			permitted, email := checkCard(o.VCardArray)
			need("5.1.1", permitted)
			need("5.3", email || !slices.Contains(o.Roles, "abuse"))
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

func TestSelfLinksLeadToTheirObjects(t *testing.T) {
	s := serve(t, server.Limits{})
	s.Describe("BETA", entry.KindAssignment, "10.2.0.0/24", "abuse-mailbox", "abuse@beta.example")
	paths := []string{"/ip/10.2.0.1"}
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
