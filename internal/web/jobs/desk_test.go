package jobs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/client/watch"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/registry/drafter"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/internal/web/bridge"
	"meridian.example/cadastre/internal/web/bridge/bridgetest"
	"meridian.example/cadastre/sig"
)

func TestTheScriptsTypesAreTheCalls(t *testing.T) {
	bridgetest.CheckTypes(t, "../page", "JobCalls", New(nil, nil).Calls())
}

// A scene is a registry in which ALICE has 10.1.0.0/16 and BOB 10.2.0.0/16, behind a relay.
type scene struct {
	*servertest.Registry
	t          *testing.T
	url        string
	alice, bob entry.HolderID
	// cut, if set, is called for each submission in place of the relay's reply, with a function that passes it on.
	cut atomic.Pointer[func(pass func())]
}

func newScene(t *testing.T) *scene {
	testenv.Slow(t)
	t.Parallel()
	s := &scene{Registry: servertest.New(t), t: t}
	s.alice, s.bob = s.Member("ALICE", "10.1.0.0/16"), s.Member("BOB", "10.2.0.0/16")
	replica, err := url.Parse(servertest.Serve(t, s.Registry, server.Config{Index: s.Index()}))
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(replica)
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if cut := s.cut.Load(); cut != nil && req.URL.Path == api.PathSubmit {
			body, _ := io.ReadAll(req.Body)
			req.Body = io.NopCloser(bytes.NewReader(body))
			(*cut)(func() { proxy.ServeHTTP(httptest.NewRecorder(), req) })
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(w, req)
	}))
	t.Cleanup(relay.Close)
	s.url = relay.URL
	return s
}

// ward enrols a holder for which the key "custodian" signs.
func (s *scene) ward(handle string) entry.HolderID {
	key := trusttest.Key("custodian").Public()
	s.Do(&entry.SetFields{Holder: entry.Pool, Fields: entry.Fields{}.With(fields.CustodianKeys, key.String())}, "trustee-0", "trustee-1", "trustee-2", "trustee-3")
	return s.Do(&entry.Enrol{
		Fields:     entry.NewFields(map[string]string{fields.Custody: fields.CustodyMark(key), entry.FieldHandle: handle}),
		Setup:      entry.Setup{Contacts: []entry.Contact{{Key: key, Roles: entry.AllRoles}}, TransferThreshold: 1, ManageThreshold: 1},
		LastResort: true,
	}, "custodian", "registrar")
}

// A page is one person's browser. It makes each call as the script does, by its name and in JSON.
type page struct {
	*scene
	name, memory string
	client       *client.Client
	calls        bridge.Table
}

// as opens a page for the person who has the test key of that name.
func (s *scene) as(name string) *page {
	p := &page{scene: s, name: name, memory: s.t.TempDir()}
	p.reload()
	return p
}

func (p *page) reload() {
	c, err := client.New(p.Trust, client.Options{Dir: p.memory, Replicas: []string{p.url}, Notify: func(client.Notice) {}})
	must(p.t, err)
	p.t.Cleanup(c.Close)
	p.client, p.calls = c, New(c, func(uint64) (none watch.Event, _ bool) { return none, false }).Calls()
}

func keyOf(name string) string { return trusttest.Key(name).Public().String() }

func (p *page) asked(given ...string) Asked { return Asked{Signer: keyOf(p.name), Answers: given} }

func (p *page) secret() Secret { return Secret{File: sig.MarshalKeyFile(trusttest.Key(p.name))} }

func try[Reply any](p *page, name string, request any) (reply Reply, _ error) {
	text, _ := json.Marshal(request)
	text, err := p.calls.Run(p.t.Context(), name, text)
	if err != nil {
		return reply, err
	}
	if bytes.Contains(text, []byte(":null")) {
		p.t.Errorf("the reply to %s has a null: %s", name, text)
	}
	return reply, json.Unmarshal(text, &reply)
}

func do[Reply any](p *page, name string, request any) Reply {
	p.t.Helper()
	reply, err := try[Reply](p, name, request)
	must(p.t, err)
	return reply
}

// refuses requires that a call fails with these words, and names no flag.
func (p *page) refuses(name string, request any, text string) {
	p.t.Helper()
	_, err := try[any](p, name, request)
	if err == nil || !strings.Contains(err.Error(), text) || strings.Contains(err.Error(), " --") || bridge.KindOf(err) == bridge.Failed {
		p.t.Fatalf("%s: want a refusal with %q, and got: %v (%s)", name, text, err, bridge.KindOf(err))
	}
}

func (p *page) draft(name string, request any) string {
	p.t.Helper()
	drafted := do[Drafted](p, name, request)
	if drafted.Question != nil {
		p.t.Fatalf("%s asks: %v", name, drafted.Question)
	}
	return drafted.Draft
}

// asks requires a question with these words, and returns its answers.
func (p *page) asks(name string, request any, text string) (answers []string) {
	p.t.Helper()
	q := do[Drafted](p, name, request).Question
	if q == nil {
		p.t.Fatalf("%s asks nothing", name)
	}
	shows(p.t, q.Text, text)
	for _, choice := range q.Choices {
		answers = append(answers, choice.Answer)
	}
	return answers
}

func (p *page) review(draft string) Review {
	p.t.Helper()
	return do[Review](p, "review", ReviewRequest{DraftRequest{draft}, keyOf(p.name)})
}

func (p *page) signing(draft string) SignRequest { return SignRequest{DraftRequest{draft}, p.secret()} }

func (p *page) sign(draft string) Review {
	p.t.Helper()
	p.review(draft)
	return do[Review](p, "sign", p.signing(draft))
}

func (p *page) share(draft string) Shared {
	p.t.Helper()
	return do[Shared](p, "share", DraftRequest{draft})
}

// open reads the link, or the file if there is none.
func (p *page) open(shared Shared) string {
	p.t.Helper()
	return p.draft("openDraft", OpenRequest{Link: shared.Link, File: shared.File.Data})
}

func (p *page) submit(draft, want string, given ...string) Outcome {
	p.t.Helper()
	o := do[Outcome](p, "submit", SubmitRequest{DraftRequest{draft}, given})
	if o.Outcome != want {
		p.t.Fatalf("want %s, and the outcome is %s: %s %q", want, o.Outcome, o.Says, o.Details)
	}
	return o
}

// finish signs last, and requires that the draft is saved.
func (p *page) finish(draft string) Outcome {
	p.t.Helper()
	misses(p.t, p.sign(draft))
	return p.submit(draft, "saved")
}

func misses(t *testing.T, r Review, want ...string) {
	t.Helper()
	if got := strings.Join(r.Missing, " | "); got != strings.Join(want, " | ") {
		t.Fatalf("it still needs %q, and should need %q", r.Missing, want)
	}
}

func shows(t *testing.T, reply any, texts ...string) {
	t.Helper()
	for _, text := range texts {
		if all := fmt.Sprint(reply); !strings.Contains(all, text) {
			t.Fatalf("want %q in: %s", text, all)
		}
	}
}

func pairs(texts ...string) (list []drafter.Field) {
	for _, text := range texts {
		name, value, _ := strings.Cut(text, "=")
		list = append(list, drafter.Field{Name: name, Value: value})
	}
	return list
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
