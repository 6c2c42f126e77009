package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/logtest"
	"meridian.example/cadastre/internal/server"
	"meridian.example/cadastre/internal/server/logindex"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/internal/spans"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// A resumer runs ALICE's watch again and again, from the position that it last printed.
type resumer struct {
	t           *testing.T
	client      *client.Client
	mirror      string
	position    Position
	noHistories atomic.Bool
	index       *logindex.Index
	// warnings are those of the last run.
	warnings []string
}

// newResumer runs the watch once. Its replica leaves the hidden entries out of histories.
func newResumer(t *testing.T, r *servertest.Registry, hidden ...uint64) *resumer {
	w := &resumer{t: t, mirror: new(mirror).serve(t, r), index: r.Index(hidden...)}
	replica, err := url.Parse(servertest.Serve(t, r, server.Config{Index: w.index}))
	logtest.Must(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, q *http.Request) {
		if w.noHistories.Load() && q.URL.Path == api.PathHistory {
			http.NotFound(out, q)
			return
		}
		httputil.NewSingleHostReverseProxy(replica).ServeHTTP(out, q)
	}))
	t.Cleanup(proxy.Close)
	w.client, err = client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{proxy.URL}})
	logtest.Must(t, err)
	t.Cleanup(w.client.Close)
	w.flagged()
	return w
}

func (w *resumer) flagged() []entry.ID {
	ids, err := w.run()
	logtest.Must(w.t, err)
	return ids
}

func (w *resumer) run() (ids []entry.ID, err error) {
	w.warnings = nil
	options := Options{Mirrors: []string{w.mirror}, Once: true, Trouble: func(err error) { w.warnings = append(w.warnings, err.Error()) }}
	options.Resume(w.position)
	next, err := Follow(w.t.Context(), w.client, "ALICE", options, func(e Event) error {
		if e.Foreign {
			ids = append(ids, e.ID)
		}
		return nil
	})
	if err != nil {
		return ids, err
	}
	w.position, err = ParsePosition(next.String())
	return ids, err
}

// withoutRoster returns a position's Keys with the fingerprints alone.
func withoutRoster(keys string) string {
	fingerprints, _, _ := strings.Cut(keys, ","+rosterMark)
	return fingerprints
}

// A polled watch has read up to the present, and has yet to judge the events.
type polled struct {
	*watcher
	events []Event
}

func (w *resumer) poll() polled {
	options := Options{Mirrors: []string{w.mirror}, Once: true, Trouble: func(err error) { w.warnings = append(w.warnings, err.Error()) }}
	options.Resume(w.position)
	x, err := newWatcher(w.t.Context(), w.client, "ALICE", options)
	logtest.Must(w.t, err)
	w.t.Cleanup(x.http.CloseIdleConnections)
	events, err := x.poll(w.t.Context())
	logtest.Must(w.t, err)
	return polled{x, x.inOrder(events)}
}

// withNoPast is poll, after which the mirror has nothing more.
func (w *resumer) withNoPast() polled {
	x, empty := w.poll(), httptest.NewServer(http.NotFoundHandler())
	w.t.Cleanup(empty.Close)
	x.options.Mirrors = []string{empty.URL}
	return x
}

func (x polled) flagged(t *testing.T) (ids []entry.ID) {
	for _, e := range x.annotate(t.Context(), x.events) {
		if e.Foreign {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

func TestAResumedWatchSeesATheftThatDoesNotNameTheHolder(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	fence := r.Member("FENCE", "10.3.0.0/16")
	w := newResumer(t, r)
	block := servertest.Range("10.1.5.0/24")
	forged := r.Change(&entry.Transfer{From: entry.Pool, To: thief, Range: block}, "THIEF", "registrar")
	r.Forge(r.Change(&entry.Transfer{From: alice, To: thief, Range: block}, "ALICE", "THIEF"), forged)
	if got := w.flagged(); !slices.Equal(got, []entry.ID{forged.ID()}) {
		t.Errorf("flagged %v, want the forged allocation", got)
	}
	w.flagged()
	resale := r.Do(&entry.Transfer{From: thief, To: fence, Range: block}, "THIEF", "FENCE", "registrar")
	if got := w.flagged(); !slices.Equal(got, []entry.ID{resale}) {
		t.Errorf("flagged %v, want the resale", got)
	}
}

func replaceAlicesKey(r *servertest.Registry, alice entry.HolderID) {
	r.Do(&entry.AddContact{Holder: alice, Contact: entry.Contact{Key: trusttest.Key("new").Public(), Roles: entry.AllRoles}}, "ALICE")
	r.Do(&entry.RemoveContact{Holder: alice, Key: trusttest.Key("ALICE").Public()}, "new")
}

func TestASaleThatCouldNotBeJudgedIsNotCarriedAsStolen(t *testing.T) {
	r, alice, buyer, _ := aliceAndThief(t)
	next := r.Member("NEXT", "10.3.0.0/16")
	w := newResumer(t, r)
	block := servertest.Range("10.1.5.0/24")
	r.Do(&entry.Transfer{From: alice, To: buyer, Range: block}, "ALICE", "THIEF", "registrar")
	replaceAlicesKey(r, alice)
	w.position.Keys = ""
	x := w.withNoPast()
	x.annotate(t.Context(), x.events)
	w.position = x.at(x.next)
	r.Do(&entry.Transfer{From: buyer, To: next, Range: block}, "THIEF", "NEXT", "registrar")
	if got := w.flagged(); len(got) > 0 || w.position.Stolen != "" || w.position.Next != uint64(r.View().Tree.N) {
		t.Errorf("flagged %v, and stopped at %s", got, w.position)
	}
}

func TestARemovedKeyThatIsListedAgainDoesNotCount(t *testing.T) {
	r, alice, _, _ := aliceAndThief(t)
	w := newResumer(t, r)
	listed, err := w.client.Holder(t.Context(), "ALICE")
	logtest.Must(t, err)
	replaceAlicesKey(r, alice)
	w.flagged()
	for _, keys := range []string{w.position.Keys, withoutRoster(w.position.Keys), ""} {
		k := newContacts(w.client, listed, w.position.Next, true, keys)
		if slices.ContainsFunc(k.listed.Contacts, func(c state.Contact) bool { return c.Key == trusttest.Key("ALICE").Public() }) {
			t.Errorf("with the keys %q in the position, the removed key counts", keys)
		}
	}
}

func TestAWatchWarnsOfAFenceThatFallsWhileItRuns(t *testing.T) {
	t.Parallel()
	r := servertest.New(t)
	r.Member("ALICE", "10.1.0.0/16")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	order := trusttest.Approve(r.View().Chain.Current().Fence("test"))
	var first error
	options := Options{Mirrors: []string{new(mirror).serve(t, r)}, From: 1, Trouble: func(err error) {
		first = cmp.Or(first, err)
		cancel()
	}}
	_, err := Follow(ctx, newResumer(t, r).client, "ALICE", options, func(Event) error { r.Fence(order); return nil })
	if !errors.Is(err, context.Canceled) || first.Error() != order.Warning() {
		t.Errorf("its first warning was %v, and it ended with %v", first, err)
	}
}

func TestAPositionFitsInAnArgument(t *testing.T) {
	var held, stolen []number.Range
	for i := range maxStolen {
		odd := func(kind int) number.Range {
			start := fmt.Sprintf("2001:1db8:%d:%x:1111:1111:1111:", kind, 0x1000+i)
			return servertest.Range(start + "1111-" + start + "1113")
		}
		held, stolen = append(held, odd(1000)), append(stolen, odd(2000))
	}
	p, err := Position{}.withLists(overflow{t.TempDir()}, stolen, held, scattered(50_000))
	logtest.Must(t, err)
	if size := len("--from=" + p.String()); size >= 128<<10 {
		t.Errorf("the argument has %d bytes", size)
	}
	elsewhere, err := p.lists(overflow{t.TempDir()})
	logtest.Must(t, err)
	for _, r := range stolen {
		if len(r.Without(spans.Overlapping(elsewhere.stolen, r))) > 0 {
			t.Fatalf("%s is no longer followed", r)
		}
	}
}
