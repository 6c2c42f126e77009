package holderfeed

import (
	"context"
	"encoding/xml"
	"fmt"
	"html"
	"io"
	"log/slog"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/tools/blog/atom"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/node/follower/chronicle"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A scene is the sample registry, and a follower's feeds that began after it was filled.
type scene struct {
	*servertest.Registry
	t           *testing.T
	notes       *chronicle.Chronicle
	url         string
	alpha, beta entry.HolderID
	// clock is when the newest checkpoint was cosigned, and alarmed the view once that has an alarm.
	clock   time.Time
	served  atomic.Pointer[servertest.Registry]
	alarmed atomic.Pointer[server.View]
}

func newScene(t *testing.T) *scene { return sceneOf(t, servertest.Sample(t)) }

func sceneOf(t *testing.T, r *servertest.Registry) *scene {
	s := &scene{t: t, clock: time.Now()}
	s.alpha, s.beta = r.View().State.HoldersByHandle("ALPHA")[0], r.View().State.HoldersByHandle("BETA")[0]
	s.notes = chronicle.Open(t.TempDir(), branches{s: s}, slog.New(slog.DiscardHandler))
	s.serve(r)
	s.run(s.notes.Run)
	s.follow()
	return s
}

func (s *scene) run(task func(context.Context)) {
	var running sync.WaitGroup
	running.Go(func() { task(s.t.Context()) })
	s.t.Cleanup(running.Wait)
}

// serve moves the feeds to a history.
func (s *scene) serve(r *servertest.Registry) {
	s.Registry = r
	s.served.Store(r)
	s.alarmed.Store(nil)
	srv := server.NewReadOnly(branches{r, s}, server.Config{Index: r.Index()})
	Serve(srv, s.notes, func() time.Time { return time.Time{} }) // a clock that is far behind
	listener, err := new(net.ListenConfig).Listen(s.t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		s.t.Fatal(err)
	}
	s.url = "http://" + listener.Addr().String() + Path
	s.run(func(ctx context.Context) { _ = srv.Serve(ctx, listener) })
}

func (s *scene) holder() *state.Holder { return &state.Holder{ID: s.alpha} }

func (s *scene) follow() {
	v := s.View()
	at := checkpoint.Number{Epoch: v.Epoch, Size: uint64(v.Tree.N)}
	s.notes.Reach(chronicle.Position{Number: at, Seen: s.clock, Chain: v.Chain, State: v.State})
	for s.notes.Through() != at {
		time.Sleep(time.Millisecond)
	}
}

type reply struct {
	StatusCode int
	Header     http.Header
}

func (s *scene) get(file, tag string) (reply, []byte) {
	s.t.Helper()
	req, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, s.url+file, nil)
	if err != nil {
		s.t.Fatal(err)
	}
	req.Close = true
	req.Header.Set("If-None-Match", tag)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		s.t.Fatal(err)
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		s.t.Fatal(err)
	}
	return reply{resp.StatusCode, resp.Header}, body
}

func (s *scene) feed(file string) (f atom.Feed) {
	s.t.Helper()
	resp, body := s.get(file, "")
	if err := xml.Unmarshal(body, &f); err != nil || !strings.HasPrefix(resp.Header.Get("Content-Type"), "application/atom+xml") {
		s.t.Fatalf("%v: %s", err, body)
	}
	for _, e := range f.Entry {
		for _, date := range []atom.TimeStr{e.Published, e.Updated} {
			if _, err := time.Parse(time.RFC3339, string(date)); err != nil { // RFC 4287, section 3.3
				s.t.Fatalf("the entry %q has a date that a reader may refuse: %v", e.Title, err)
			}
		}
	}
	return f
}

var (
	cellEnd = regexp.MustCompile(`</t[dh]><t[dh]>`)
	ourTags = regexp.MustCompile(`</?(p|table|tr|td|th|i)>`)
)

// shown is an entry as a reader would see it, with bars between the cells of a table.
func shown(e *atom.Entry) string {
	return e.Title + "\n" + html.UnescapeString(ourTags.ReplaceAllString(cellEnd.ReplaceAllString(e.Content.Body, " | "), ""))
}

func (s *scene) expectNewest(file string, texts ...string) {
	s.t.Helper()
	s.follow()
	newest := shown(s.feed(file).Entry[0])
	for _, text := range texts {
		if !strings.Contains(newest, text) {
			s.t.Errorf("the newest entry lacks %q:\n%s", text, newest)
		}
	}
}

func (s *scene) edit(numbers, name, value string) {
	r := servertest.Range(numbers)
	s.Do(&entry.RecordOp{
		Action: entry.CodeEditRecord, Holder: s.alpha, Name: entry.Name{Kind: entry.KindAssignment, Range: r}, Addresses: r,
		Fields: entry.NewFields(map[string]string{name: value}),
	}, "ALPHA")
}

func TestAFeedHasNamesAndTheValuesBeforeAndAfter(t *testing.T) {
	s := newScene(t)
	s.expectNewest("ALPHA.atom", "netname | not known | SIX", "did not see the change arrive")

	s.edit("10.1.1.0/24", "netname", "CITY")
	s.edit("10.1.1.0/24", "netname", "CAPITAL") // in the same step
	s.expectNewest("alpha.atom", "Edit the assignment 10.1.1.0/24\n", "for ALPHA", "netname of assignment 10.1.1.0/24 | CITY | CAPITAL",
		fmt.Sprintf("Signed by %s (now a contact of ALPHA)", trusttest.Key("ALPHA").Public()))

	added := trusttest.Key("added").Public()
	s.Do(&entry.AddContact{Holder: s.alpha, Contact: entry.Contact{Key: added, Roles: entry.RoleEdit}}, "ALPHA")
	s.expectNewest("ALPHA.atom", fmt.Sprintf("contact %s | none | roles: edit", added))

	s.ChangeSet("ALPHA", rules.SetReplace, "AS64496:AS-CUSTOMERS", "AS64500", "AS64501")
	s.ChangeSet("ALPHA", rules.SetReplace, "AS64496:AS-CUSTOMERS", "AS64501", "AS64666")
	s.expectNewest("ALPHA.atom", "AS64496:AS-CUSTOMERS | AS64500 | AS64666")

	s.Do(&entry.Transfer{From: s.alpha, To: s.beta, Range: servertest.Range("10.1.32.0/24")}, "ALPHA", "BETA", "registrar")
	for _, file := range []string{"ALPHA.atom", "BETA.atom"} {
		s.expectNewest(file, "transfer 10.1.32.0/24 from ALPHA to BETA", "holder of 10.1.32.0/24 | ALPHA | BETA", "10.1.32.0/24 | FARM | none", "a key of the registrar")
	}

	s.Do(&entry.SetFields{Holder: s.alpha, Fields: entry.NewFields(map[string]string{entry.FieldHandle: "OMEGA"})}, "ALPHA", "registrar")
	s.expectNewest(s.alpha.String()+extension, "| ALPHA | OMEGA")
}

func TestAnOrderForManyHoldersShowsEachItsOwnKey(t *testing.T) {
	imported := func(handle string) entry.Imported {
		return entry.Imported{What: entry.ImportHolder, Holder: entry.ImportedHolder(handle), Fields: entry.NewFields(map[string]string{entry.FieldHandle: handle})}
	}
	s := sceneOf(t, servertest.Import(t, imported("ALPHA"), imported("BETA")))
	s.expectNewest("ALPHA.atom", "import holder ALPHA")
	ours, theirs := trusttest.Key("ours").Public(), trusttest.Key("theirs").Public()
	s.Do(&entry.BindKeys{Bindings: []entry.Binding{{Holder: s.beta, Key: theirs}, {Holder: s.alpha, Key: ours}}}, "trustee-0", "trustee-1", "trustee-2")
	s.expectNewest("ALPHA.atom", ours.String()+" to ALPHA", "contact "+ours.String()+" | none", "an order of the trustees")
	if text := shown(s.feed("ALPHA.atom").Entry[0]); strings.Contains(text, theirs.String()) {
		t.Error(text)
	}
}

func TestAMembersTextStaysText(t *testing.T) {
	s := newScene(t)
	s.edit("10.1.1.0/24", "remarks", "]]></content><script>alert(1)</script>&amp;\u202e\uffff\nsecond line")
	s.expectNewest("ALPHA.atom", "| ]]></content><script>alert(1)</script>&amp;[U+202E][U+FFFF]<br>second line")
	if e := s.feed("ALPHA.atom").Entry[0]; strings.Contains(e.Content.Body, "<script") || strings.ContainsAny(e.Title+e.Content.Body, "\u202e") {
		t.Errorf("%s\n%s", e.Title, e.Content.Body)
	}
}

func TestABurstOfEditsCannotHideAChange(t *testing.T) {
	s := newScene(t)
	first := s.feed("ALPHA.atom")
	s.edit("10.1.1.0/24", "netname", "HIDDEN")
	for i := range pageSize + 5 {
		s.edit("10.1.32.0/24", "remarks", fmt.Sprint("noise ", i))
	}
	s.follow()
	var all []*atom.Entry
	for file := "ALPHA.atom"; file != ""; {
		f := s.feed(file)
		all, file = append(all, f.Entry...), ""
		if i := slices.IndexFunc(f.Link, func(l atom.Link) bool { return l.Rel == "next" }); i >= 0 {
			file = f.Link[i].Href
		}
	}
	place := func(text string) int {
		return slices.IndexFunc(all, func(e *atom.Entry) bool { return strings.Contains(shown(e), text) })
	}
	if warned, hidden := place("More has changed"), place("TOWN | HIDDEN"); warned < 0 || warned > pageSize || hidden <= pageSize {
		t.Errorf("the warning is entry %d, and the change %d", warned, hidden)
	}
	if len(all) != len(first.Entry)+pageSize+7 || all[len(all)-1].ID != first.Entry[len(first.Entry)-1].ID {
		t.Errorf("the pages have %d entries, and the feed had %d", len(all), len(first.Entry))
	}
}

func TestAChangeIsShownOnlyWithItsNoteAndAnUnchangedFeedIsNotSentAgain(t *testing.T) {
	s := newScene(t)
	first, _ := s.get("ALPHA.atom", "")
	tag := "W/" + first.Header.Get("ETag")
	s.Describe("BETA", entry.KindAssignment, "10.2.1.0/24", "netname", "OTHER")
	s.follow()
	s.edit("10.1.1.0/24", "netname", "CITY")
	if resp, body := s.get("ALPHA.atom", tag); resp.StatusCode != http.StatusNotModified || len(body) > 0 {
		t.Errorf("status %d, with %s", resp.StatusCode, body)
	}
	s.follow()
	if resp, _ := s.get("ALPHA.atom", tag); resp.StatusCode != http.StatusOK {
		t.Errorf("status %d after a change", resp.StatusCode)
	}
}

func TestWhatIsNoFeedIsRefused(t *testing.T) {
	s := newScene(t)
	for file, want := range map[string]int{
		"NOBODY.atom": http.StatusNotFound, "ALPHA": http.StatusNotFound, ".atom": http.StatusNotFound,
		"ALPHA.atom?before=-1": http.StatusBadRequest, "ALPHA.atom?before=0": http.StatusOK,
	} {
		if resp, body := s.get(file, ""); resp.StatusCode != want {
			t.Errorf("%s gave %d: %s", file, resp.StatusCode, body)
		}
	}
}

func TestAFollowerThatHearsNothingSaysSo(t *testing.T) {
	s, now := newScene(t), time.Now()
	p := page{view: &server.Served{View: s.View(), Cosigned: now}, holder: &state.Holder{ID: s.alpha}, notes: s.notes.NewReader(), now: now.Add(longestSilence)}
	if events := p.standstill(); len(events) != 0 {
		t.Errorf("%+v", events)
	}
	p.now = p.now.Add(time.Second)
	if events := p.standstill(); len(events) != 1 || !strings.Contains(events[0].title, "out of date") {
		t.Errorf("%+v", events)
	}
}

func TestOnlyThePartOfARecordThatChangedIsShown(t *testing.T) {
	s := newScene(t)
	s.Describe("ALPHA", entry.KindAssignment, "10.1.128.0/22", "netname", "WIDE", "descr", "stays")
	name := entry.Name{Kind: entry.KindAssignment, Range: servertest.Range("10.1.128.0/22")}
	for _, step := range []struct{ at, netname, want string }{
		{"10.1.129.0/24", "SPLIT", "netname of assignment 10.1.128.0/22 at 10.1.129.0/24 | WIDE | SPLIT"},
		{"10.1.128.0/22", "WIDE", "netname of assignment 10.1.128.0/22 at 10.1.129.0/24 | SPLIT | WIDE"},
	} {
		s.Do(&entry.RecordOp{Action: entry.CodeEditRecord, Holder: s.alpha, Name: name, Addresses: servertest.Range(step.at), Fields: entry.Fields{}.With("netname", step.netname)}, "ALPHA")
		s.follow()
		if _, rows, _ := strings.Cut(shown(s.feed("ALPHA.atom").Entry[0]), "After\n"); strings.TrimSpace(rows) != step.want {
			t.Errorf("want only %q, and got:\n%s", step.want, rows)
		}
	}
}

func TestASignedValueIsNotRewrittenAndNoHandlePassesForThePool(t *testing.T) {
	s := newScene(t)
	s.edit("10.1.1.0/24", "remarks", s.alpha.Short())
	s.expectNewest("ALPHA.atom", fmt.Sprintf("for ALPHA: remarks=%q", s.alpha.Short()))

	item := history.Item{Change: &entry.Change{Op: &entry.Transfer{From: s.alpha, To: s.beta, Range: servertest.Range("10.1.32.0/24")}}}
	p := page{view: &server.Served{View: s.View()}, holder: &state.Holder{ID: s.alpha}}
	if title, _ := p.says(item, []string{"ALPHA", "the pool"}); !strings.Contains(title, "to "+s.beta.Short()) {
		t.Error(title)
	}
}
