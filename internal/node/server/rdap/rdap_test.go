package rdap

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
)

type service struct {
	*servertest.Registry
	t    testing.TB
	base string
}

func serve(t testing.TB, limits server.Limits) service {
	r := servertest.Sample(t)
	return service{r, t, "http://" + servertest.Front(t, r, limits, atRoot)}
}

func (s service) do(method, path string) (*http.Response, []byte) {
	request, _ := http.NewRequestWithContext(s.t.Context(), method, s.base+path, nil)
	response, err := http.DefaultTransport.RoundTrip(request) // which follows no redirect
	if err != nil {
		s.t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response, body
}

// get returns a response whose proof holds.
func (s service) get(path string, status int) []byte {
	s.t.Helper()
	response, body := s.do(http.MethodGet, path) //nolint:bodyclose // do closes it
	_, err := Verify(s.Trust, body)
	if h := response.Header; err != nil || response.StatusCode != status || h.Get("Content-Type") != mediaType || h.Get("Access-Control-Allow-Origin") != "*" {
		s.t.Fatalf("%s: status %d, want %d; %v; %v\n%.2000s", path, response.StatusCode, status, h, err, body)
	}
	checkProfile(s.t, path, body)
	return body
}

var responses = []struct {
	path   string
	status int
	has    string
}{
	{"/ip/10.1.1.5", 200, `"cidr0_cidrs":[{"v4prefix":"10.1.1.0","length":29},{"v4prefix":"10.1.1.8","length":30}]`},
	{"/ip/10.1.1.0-10.1.1.11", 200, `"parentHandle":"10.1.1.0/24"`},
	{"/ip/10.1.1.5", 200, `["email",{"pref":"1"},"text","abuse@shop.example"]`},
	{"/ip/10.1.1.9/24?unknown=1", 200, `"name":"TOWN"`},
	{"/ip/10.1.200.0/", 200, `"country":"PT"`},
	{"/ip/10.1.200.0", 200, `{"eventAction":"registration","eventDate":"2020-02-03T00:00:00Z"}`},
	{"/ip/10.2.0.1", 200, `"handle":"BETA","roles":["registrant"]`},
	{"/ip/10.9.0.1", 200, `"status":["administrative"]`},
	{"/ip/2001%3Adb8%3A1%3A%3A1", 200, `{"v6prefix":"2001:db8:1::","length":48}`},
	{"/autnum/64497", 200, `"startAutnum":64496,"endAutnum":64499`},
	{"/autnum/as0.64497", 200, `/autnum/64496-64499"`},
	{"/entity/alpha", 200, `["fn",{},"text","Alpha Networks"]`},
	{"/entity/abuse:10.1.1.0-10.1.1.11", 200, `"abuse@shop.example"`},
	{"/entity/beta", 200, `"networks":[{`},
	{"/ip/10.0.0.0/8", 200, `"handle":"10.0.0.0/8","status":["administrative"]`},
	{"/ip/8.0.0.0/6", 200, `"handle":"8.0.0.0/6","status":["administrative"]`},
	{"/ip/2001:db8:1::1%25eth0", 200, `"name":"SIX"`},
	{"/ip/2001:db8:1::%25eth0/40", 200, `"handle":"2001:db8::/32"`},
	{"/ip/2001:db8:1::10.1.1.5", 200, `"name":"SIX"`},
	{"//ip/10.1.1.9/24", 200, `"name":"TOWN"`},
	{"/help/10.1.1.9", 400, `"errorCode":400`},
	{"/ip/10.1.1.9?record=other", 404, `"errorCode":404`},
	{"/help", 200, `"title":"Help"`},
	{"/ip/192.0.2.1", 404, `"errorCode":404`},
	{"/ip/11.0.0.0/8", 404, `"errorCode":404`},
	{"/entity/abuse:10.1.1.0/24", 404, `"errorCode":404`},
	{"/autnum/1", 404, `"errorCode":404`},
	{"/entity/%22no%0Abody", 404, `"errorCode":404`},
	{"/ip/10.1.1.256", 400, `"errorCode":400`},
	{"/ip/64496", 400, `/autnum/64496`},
	{"/entity/alpha?cursor=00", 400, `cursor`},
	{"/nothing", 400, `"errorCode":400`},
	{"/domain/example.com", 501, `"errorCode":501`},
}

func TestEveryResponseIsRightAndProven(t *testing.T) {
	s := serve(t, server.Limits{})
	for _, c := range responses {
		if body := s.get(c.path, c.status); !bytes.Contains(body, []byte(c.has)) {
			t.Errorf("%s lacks %s:\n%.2000s", c.path, c.has, body)
		}
		if response, body := s.do(http.MethodHead, c.path); response.StatusCode != c.status || len(body) > 0 { //nolint:bodyclose // do closes it
			t.Errorf("HEAD %s: status %d and %d bytes", c.path, response.StatusCode, len(body))
		}
	}
	for method, status := range map[string]int{http.MethodOptions: 204, http.MethodPost: 405} {
		if response, _ := s.do(method, "/help"); response.StatusCode != status { //nolint:bodyclose // do closes it
			t.Errorf("%s: status %d", method, response.StatusCode)
		}
	}
}

func TestLinksKeepThePathThatRDAPIsPublishedUnder(t *testing.T) {
	r := servertest.Sample(t)
	s := service{r, t, "http://" + servertest.Front(t, r, server.Limits{}, func(ln net.Listener) server.Frontend { return Frontend(ln, "/our/rdap") })}
	for _, c := range responses {
		body := s.get("/our/rdap"+c.path, c.status)
		if all, kept := bytes.Count(body, []byte(s.base)), bytes.Count(body, []byte(s.base+"/our/rdap/")); all == 0 || kept != all {
			t.Errorf("%s: %d of %d links keep the path", c.path, kept, all)
		}
		if stripped := s.get(c.path, c.status); !bytes.Equal(stripped, body) {
			t.Errorf("%s: a proxy that strips the path gets another answer", c.path)
		}
		if proven, _ := Verify(r.Trust, body); proven[0].Request != s.base+"/our/rdap"+c.path {
			t.Errorf("%s is proven as %q", c.path, proven[0].Request)
		}
	}
	s.get("/our/rdapip/10.1.1.5", 400)
	for _, root := range []string{"registry", "/ip", "/help/x", "/a b", `/a"`, "/a//b", "/..", "/a?b"} {
		if CheckRoot(root) == nil {
			t.Errorf("%q is taken for a path", root)
		}
	}
}

func TestANetworkLinksToItsGeofeed(t *testing.T) {
	s := serve(t, server.Limits{})
	for i, c := range []struct{ field, remarks, want string }{
		{"https://a.example/feed.csv", "", "https://a.example/feed.csv"},
		{"", "our feed:\nGeofeed https://b.example/feed.csv", "https://b.example/feed.csv"},
		{"https://a.example/feed.csv", "Geofeed https://b.example/feed.csv", "https://a.example/feed.csv"},
		{"http://a.example/feed.csv", "", ""},
		{"", `Geofeed https://b.example/"`, ""},
	} {
		numbers := fmt.Sprintf("10.2.%d.0/24", i)
		s.Describe("BETA", entry.KindAssignment, numbers, "netname", "N", "geofeed", c.field, "remarks", c.remarks)
		var network struct {
			Links []struct{ Rel, Href, Type string }
		}
		if err := json.Unmarshal(s.get("/ip/"+numbers, 200), &network); err != nil {
			t.Fatal(err)
		}
		got := ""
		for _, link := range network.Links {
			if link.Rel == "geofeed" && link.Type == "application/geofeed+csv" {
				got += link.Href
			}
		}
		if got != c.want {
			t.Errorf("%+v: links to %q", c, got)
		}
	}
}

func TestLastChangedIsNeverFromBeforeAnEdit(t *testing.T) {
	s := serve(t, server.Limits{})
	name := entry.Name{Kind: entry.KindAssignment, Range: servertest.Range("10.2.0.0/24")}
	s.Describe("BETA", name.Kind, "10.2.0.0/24", "netname", "OLD", "descr", "shop", "last-modified", "2021-05-06")
	beta := s.View().State.HoldersByHandle("BETA")[0]
	lastChanged := regexp.MustCompile(`"last changed","eventDate":"(.{10})`)
	expect := func(path, want string) {
		t.Helper()
		got := ""
		if match := lastChanged.FindSubmatch(s.get(path, 200)); match != nil {
			got = string(match[1])
		}
		if got != want {
			t.Errorf("%s was last changed %q, want %q", path, got, want)
		}
	}
	expect("/ip/10.2.0.1", "2021-05-06")
	for _, step := range []struct {
		fields map[string]string
		want   string
	}{
		{map[string]string{"netname": "NEW"}, ""},
		{map[string]string{"netname": "NEWER", "last-modified": "2022-01-02"}, "2022-01-02"},
		{map[string]string{"descr": ""}, ""},
		{map[string]string{"changed": "20230304"}, "2023-03-04"},
	} {
		s.Do(&entry.RecordOp{Action: entry.CodeEditRecord, Holder: beta, Name: name, Addresses: name.Range, Fields: entry.NewFields(step.fields)}, "BETA")
		expect("/ip/10.2.0.1", step.want)
	}
	s.Do(&entry.SetFields{Holder: beta, Fields: entry.Fields{}.With("last-modified", "2024-05-06")}, "BETA")
	expect("/entity/beta", "2024-05-06")
	s.Do(&entry.SetFields{Holder: beta, Fields: entry.Fields{}.With("descr", "moved")}, "BETA")
	expect("/entity/beta", "")
}

func TestEntityPagesListEveryHoldingOnce(t *testing.T) {
	testenv.Slow(t)
	for _, autnums := range []int{0, 1, 99, 100, 101, 200} {
		s := serve(t, server.Limits{MemoryPerAddress: 200 << 10}) // too little, if a reply's share leaked
		id := s.Member("MANY", "10.5.255.0/24")
		for i := range 229 {
			numbers := servertest.Range(fmt.Sprintf("10.5.%d.0/25", i))
			if i < autnums {
				numbers = servertest.Range(fmt.Sprintf("AS%d", 1+2*i))
				s.Do(&entry.AddNumbers{Range: numbers}, "registrar")
			}
			s.Do(&entry.Transfer{From: entry.Pool, To: id, Range: numbers}, "MANY", "registrar")
		}
		seen, count := map[string]bool{}, 0
		for path := "/entity/many"; path != ""; {
			var page object
			s.do(http.MethodHead, path) //nolint:bodyclose // do closes it
			body := s.get(path, 200)
			if err := json.Unmarshal(body, &page); err != nil || !bytes.Contains(body, []byte(`"type":"object truncated`)) {
				t.Fatalf("%s is not marked as truncated: %v", path, err)
			}
			if count == 0 && (len(page.Networks) == 0 || (len(page.Autnums) == 0) != (autnums == 0)) {
				t.Errorf("with %d autnums, the first page has %d and %d networks", autnums, len(page.Autnums), len(page.Networks))
			}
			for _, o := range append(page.Networks, page.Autnums...) {
				seen[o.Handle], count = true, count+1
			}
			path = strings.TrimPrefix(href(page.Links, "next"), s.base)
		}
		if len(seen) != 230 || count != 230 {
			t.Errorf("with %d autnums: %d holdings, %d of them distinct, want 230", autnums, count, len(seen))
		}
	}
}

func TestMembersSayWhatTheFieldsMean(t *testing.T) {
	s := serve(t, server.Limits{})
	s.Describe("BETA", entry.KindAssignment, "10.2.0.0/24",
		"country", "EU # several", "status", "ASSIGNED PA # since 2019", "changed", "2011-01-01\nnoc@beta.example 20210630", "abuse-mailbox", "a@beta.example # days")
	body := s.get("/ip/10.2.0.1", 200)
	for _, want := range []string{`"country":"EU"`, `"type":"ASSIGNED PA"`, `"last changed","eventDate":"2021-06-30T`, `"text","a@beta.example"]`} {
		if !bytes.Contains(body, []byte(want)) {
			t.Errorf("it lacks %s:\n%.2000s", want, body)
		}
	}
}

func TestAssignmentThatFillsItsHoldingDoesNotHideIt(t *testing.T) {
	s := serve(t, server.Limits{})
	s.Member("FULL", "10.5.0.0/22")
	s.Describe("FULL", entry.KindHolding, "10.5.0.0/22", "netname", "BLOCK", "abuse-mailbox", "block@full.example")
	s.Describe("FULL", entry.KindAssignment, "10.5.0.0/22", "netname", "CUSTOMER", "abuse-mailbox", "customer@full.example")
	follow := func(url string) object { return checkProfile(t, url, s.get(strings.TrimPrefix(url, s.base), 200)) }
	assignment, listed := follow("/ip/10.5.0.1"), follow("/entity/FULL").Networks[0]
	for _, url := range []string{href(assignment.Links, "up"), href(listed.Links, "self")} {
		holding := follow(url)
		if holding.Name != "BLOCK" || holding.Handle != listed.Handle || holding.Handle == assignment.Handle || href(holding.Links, "self") != url {
			t.Errorf("%s gives %+v", url, holding)
		}
		if abuse := holding.Entities[1]; abuse.Handle == assignment.Entities[1].Handle || follow(href(abuse.Links, "self")).Handle != abuse.Handle {
			t.Errorf("the holding's abuse contact is %+v", abuse)
		}
	}
	if again := follow(href(assignment.Links, "self")); again.Name != "CUSTOMER" || again.ParentHandle != listed.Handle {
		t.Errorf("the assignment is %+v", again)
	}
}

func TestHoldersTextStaysText(t *testing.T) {
	s := serve(t, server.Limits{})
	const text = `","handle":"ALPHA\"}]<script>` + "\u2028é"
	s.Describe("BETA", entry.KindAssignment, "10.2.0.0/24", "netname", text, "country", `""`, "created", `"2020-1-1"`, "abuse-mailbox", text)
	body := s.get("/ip/10.2.0.1", 200)
	var got struct{ Name, Handle string }
	if err := json.Unmarshal(body, &got); err != nil || got.Name != text || got.Handle != "10.2.0.0/24" || bytes.Contains(body, []byte("<script")) {
		t.Errorf("%+v, %v", got, err)
	}
}

func TestAlteredResponseIsRefused(t *testing.T) {
	s := serve(t, server.Limits{})
	s.Recover(nil) // so that the proof must lead from the founding to epoch 2
	body := s.get("/ip/10.1.1.5", 200)
	var indented bytes.Buffer
	_ = json.Indent(&indented, body, "\r", "  ")
	if _, err := Verify(s.Trust, append([]byte("\ufeff"), indented.Bytes()...)); err != nil {
		t.Errorf("indented: %v", err)
	}
	for _, edit := range [][2]string{
		{`"ALPHA"`, `"BETA"`}, {`"length":29`, `"length":28`}, {`"name":"SHOP",`, ``}, {`{"rdap`, `{"port43":null,"rdap`}, {`{"rdap`, `{"name":"X","rdap`},
		{`{"rdap`, `{"NAME":"X","rdap`}, {`_checkpoint":"2`, `_checkpoint":"3`}, {`"head":"`, `"x":"","head":"`}, {`"answer":"D`, `"answer":"E`}, {"}}\n", "}}{}"},
		{`"name":"SHOP",`, "\n\"name\":\"SHOP\",\r              \n"},
	} {
		if _, err := Verify(s.Trust, bytes.Replace(body, []byte(edit[0]), []byte(edit[1]), 1)); err == nil {
			t.Errorf("accepted %s in place of %s", edit[1], edit[0])
		}
	}
}

func TestRateLimitIsAnRDAPError(t *testing.T) {
	s := serve(t, server.Limits{Rate: 40})
	for range 2000 {
		if response, body := s.do(http.MethodGet, "/ip/10.1.1.5"); response.StatusCode == 429 && bytes.Contains(body, []byte(`"errorCode":429`)) { //nolint:bodyclose // do closes it
			checkProfile(t, "a refusal", body)
			return
		}
	}
	t.Error("2,000 queries passed a rate of 40 a second")
}

func FuzzRequestGetsWellFormedJSON(f *testing.F) {
	s := servertest.Sample(f).View().State
	for _, c := range responses {
		f.Add("http://rdap.example" + c.path)
	}
	f.Add(`http://a"b/ip/10.1.1.1`)
	f.Add("http://rdap.example/registry\n/ip/10.1.1.1")
	f.Add("http://rdap.example/\"\n/ip/10.1.1.1")
	f.Add("http") // a proof can claim any request
	f.Fuzz(func(t *testing.T, url string) {
		r := reading.Begin(new(reading.Head), s, url)
		defer r.Free()
		if body, _, _ := appendResponse(nil, r); r.Err() != nil || !json.Valid(body) || !json.Valid(appendRefusal(nil, url, r.Service, 429, url)) {
			t.Errorf("%q: %v\n%s", url, r.Err(), body)
		}
	})
}

func FuzzVerifyAcceptsNoOtherHolder(f *testing.F) {
	s := serve(f, server.Limits{})
	f.Add(s.get("/ip/10.1.1.5", 200))
	f.Fuzz(func(t *testing.T, file []byte) {
		var got struct{ Entities []struct{ Handle string } }
		if proven, err := Verify(s.Trust, file); err == nil && proven[0].Unproven == "" && json.Unmarshal(file, &got) == nil && got.Entities[0].Handle != "ALPHA" {
			t.Errorf("accepted %s", file)
		}
	})
}

func atRoot(ln net.Listener) server.Frontend { return Frontend(ln, "") }
