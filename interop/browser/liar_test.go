package browser

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// A liar is a registry's only replica, and can have anything cosigned. ALICE holds 10.1.0.0/16.
type liar struct {
	*registry
	honest *servertest.Registry
	// before is the registry without ALICE.
	before  *servertest.Registry
	serving atomic.Pointer[http.Handler]
}

func newLiar(t *testing.T) *liar {
	t.Helper()
	testenv.Slow(t)
	t.Parallel()
	l := &liar{registry: new(registry), honest: servertest.New(t)}
	l.before = l.honest.Clone()
	l.honest.Member("ALICE", "10.1.0.0/16")
	l.serve(showing(l.honest, nil))
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { (*l.serving.Load()).ServeHTTP(w, r) }))
	t.Cleanup(front.Close)
	file := writeFile(t, "trust", l.honest.Trust.WithAddresses(trust.Addresses{Replicas: []string{front.URL}}).Marshal())
	var err error
	l.program, err = program()
	must(t, err)
	l.web, l.page, err = servePage(l.program, file)
	must(t, err)
	t.Cleanup(func() { stopPage(l.web) })
	return l
}

func (l *liar) serve(h http.Handler) { l.serving.Store(&h) }

// showing serves a registry, whatever the client says that it has seen. alter, unless nil, changes each lookup's reply.
func showing(r *servertest.Registry, alter func([]byte) []byte) http.Handler {
	target, _ := url.Parse(r.URL())
	return &httputil.ReverseProxy{
		Rewrite: func(p *httputil.ProxyRequest) {
			p.SetURL(target)
			query := p.Out.URL.Query()
			query.Del("min")
			query.Del("step")
			p.Out.URL.RawQuery = query.Encode()
		},
		ModifyResponse: func(reply *http.Response) error {
			reply.Header.Set("Cache-Control", "no-store") // or the browser might show a true answer again
			if alter == nil || reply.Request.URL.Path != api.PathLookup {
				return nil
			}
			body, err := io.ReadAll(reply.Body)
			reply.Header.Del("Content-Length")
			reply.Body = io.NopCloser(bytes.NewReader(alter(body)))
			return err
		},
		ErrorHandler: hangUp,
	}
}

// hangUp has a stand-in fail as a node that is down does. Its node stops as the test ends, while tabs still ask
// for news, and the browser would blame the page for any reply that lacks a node's CORS header.
func hangUp(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }

const (
	alices  = "#/lookup?q=10.1.0.1"
	refused = "No proven answer came"
)

func TestAFalseProofIsNeverShown(t *testing.T) {
	l := newLiar(t)
	var followed atomic.Bool
	elsewhere := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { followed.Store(true) }))
	defer elsewhere.Close()
	b := l.visit(t, alices)
	b.sees(proven, "ALICE")
	for _, lie := range []struct {
		http.Handler
		reason string
	}{
		{showing(l.honest, func(b []byte) []byte { return bytes.ReplaceAll(b, []byte("ALICE"), []byte("THIEF")) }), "is not proven"},
		{showing(l.honest, func([]byte) []byte { return make([]byte, 9<<20) }), "longer than"},
		{http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Access-Control-Allow-Origin", "*")
			http.Redirect(w, r, elsewhere.URL, http.StatusTemporaryRedirect)
		}), ""},
		{http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { // begins a reply, and never ends it
			w.Header().Set("Access-Control-Allow-Origin", "*")
			_, _ = w.Write(make([]byte, 4096))
			_ = http.NewResponseController(w).Flush()
			<-r.Context().Done()
		}), ""},
	} {
		l.serve(lie)
		b.reload()
		b.sees(refused, lie.reason)
		b.lacks(proven)
		b.lacks("THIEF")
	}
	if followed.Load() {
		t.Error("the page followed a replica's redirect")
	}
	l.serve(showing(l.honest, nil))
	b.press("Try again")
	b.sees(proven, "ALICE")
}

func TestNoTabGoesBackToAnOlderCheckpoint(t *testing.T) {
	l := newLiar(t)
	l.serve(showing(l.before, nil))
	early := l.visit(t, alices) // stays open, and knows only the older checkpoint
	early.sees(proven, "pool")

	l.serve(showing(l.honest, nil))
	b := early.newTab().open(alices)
	b.sees(proven, "ALICE")

	l.serve(showing(l.before, nil))
	b.reload()
	early.lookUp("10.1.0.2")
	for _, tab := range []*tab{b, early, b.newTab().open(alices)} {
		tab.sees(refused, "older checkpoint")
		tab.lacks(proven)
	}
	// The older answer is well proven, so only the memory refused it.
	l.visit(t, alices).sees(proven, "pool")
}

// An answer that was shown before it was remembered could be taken back in another tab.
func TestNoNewerAnswerIsShownWhileAnotherTabHoldsTheMemory(t *testing.T) {
	l := newLiar(t)
	b := l.visit(t, alices)
	b.sees(proven)
	id := l.honest.Trust.ID()
	other := b.newTab().open("#/verify")
	evaluate[bool](other, fmt.Sprintf(`new Promise((held) => navigator.locks.request("/memory/%x", () => new Promise(() => held(true))))`, id[:16]))

	l.honest.Member("BOB", "10.2.0.0/16")
	b.lookUp("10.2.0.1")
	b.sees(refused, "holds the lock")
	other.open("#/about") // which ends the old page, and so its lock
	b.press("Try again")
	b.sees(proven, "BOB")
}

func TestAForkRaisesAnAlarmThatStays(t *testing.T) {
	l := newLiar(t)
	fork := l.before.Clone()
	fork.Clock = func() time.Time { return time.Now().Add(time.Second) }
	fork.Member("THIEF", "10.1.0.0/16")
	fork.Member("FENCE", "10.2.0.0/16")
	b := l.visit(t, alices)
	b.sees(proven, "ALICE")

	l.serve(showing(fork, nil))
	b.reload()
	b.sees("Stopped by an alarm", "The registry has forked")
	b.lacks("THIEF")
	b.inspect("alarm")

	l.serve(showing(l.honest, nil))
	b.reload()
	b.sees("The registry has forked", "ALICE")
	other := b.newTab().open("#/verify")
	other.sees("The registry has forked")
	other.choose("Choose a file to verify", other.download("Save the evidence"))
	other.sees("This proves that the registry has forked", "witness-0")
}

func TestAFenceIsShownOnlyIfSignedAndThenStays(t *testing.T) {
	l := newLiar(t)
	const fenced = "The trustees have stopped"
	unsigned := l.honest.Clone()
	unsigned.Fence(l.honest.Trust.Current().Fence("a liar's reason"))
	l.serve(showing(unsigned, nil))
	b := l.visit(t, alices)
	b.sees(refused, "does not prove it")
	b.lacks(fenced)

	closed := l.honest.Clone()
	closed.Fence(trusttest.Approve(l.honest.Trust.Current().Fence("a theft")))
	l.serve(showing(closed, nil))
	b.reload()
	b.sees(fenced, "a theft", "ALICE")
	b.inspect("fence")

	l.serve(showing(l.honest, nil)) // which keeps quiet about it
	b.reload()
	b.sees(fenced, "ALICE")
	early := b.newTab().open("#/about")
	early.sees(fenced)

	l.honest.Recover(func(*trust.Record) {})
	b.reload()
	b.sees("The registry has been recovered", "ALICE")
	b.lacks(fenced)
	early.lookUp("10.1.0.1")
	early.sees("The registry has been recovered")
	early.lacks(fenced)
}
