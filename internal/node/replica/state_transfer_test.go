package replica

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/statetest"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trie"
)

func (r *running) transferOver(web *http.Client) *stateTransfer {
	return &stateTransfer{group: r.group, web: web, verify: r.surveyor.verify, log: r.log, turn: longestTurn}
}

func (r *running) offer(t *testing.T) *offer {
	shown, unsaved := offerOf(r.view.Load())
	o, err := r.surveyor.verify(shown.claim, r.group.Self())
	check(t, errors.Join(unsaved, err))
	return o
}

func TestALaggingReplicaFetchesAStateOnlyIfThatIsQuicker(t *testing.T) {
	g := newRegistry(t, 3)
	g.hold(g.save(g.leading(), g.fresh()))
	r, peer := g.at(0), g.at(1)
	for name, c := range map[string]struct {
		gap     gap
		fetches bool
	}{
		"a quick link":              {gap{300_000, 20e6, time.Microsecond}, true},
		"a slow link":               {gap{300_000, 20e6, 50 * time.Microsecond}, false},
		"a slow link, and few keys": {gap{30e6, 100_000, 50 * time.Microsecond}, true},
	} {
		_, s, err := r.transferOver(r.web).fetchIfQuicker(t.Context(), peer.offer(t), statetest.New(10), c.gap)
		if check(t, err); (s != nil) != c.fetches || s != nil && s.Root() != peer.view.Load().State.Root() {
			t.Errorf("%s: it should fetch the peer's state: %v", name, c.fetches)
		}
	}
}

// badParts has a handler answer for the peers whose URLs have a prefix, when they are asked for parts of a state.
type badParts struct {
	prefix string
	answer http.HandlerFunc
	honest http.RoundTripper
}

func (b badParts) RoundTrip(req *http.Request) (*http.Response, error) {
	if !strings.HasPrefix(req.URL.String(), b.prefix) || !req.URL.Query().Has("root") {
		return b.honest.RoundTrip(req)
	}
	w := httptest.NewRecorder()
	b.answer(w, req)
	return w.Result(), nil
}

func falseParts(w http.ResponseWriter, req *http.Request) {
	request, _ := io.ReadAll(req.Body)
	reply, _ := statetest.New(3).Answer(request)
	_, _ = w.Write(reply)
}

func TestOneFalseOrSlowPeerDoesNotKeepAStateFromAReplica(t *testing.T) {
	g := newRegistry(t, 3)
	g.hold(g.save(g.leading(), g.fresh()))
	r, bad := g.at(0), g.at(1)
	for name, answer := range map[string]http.HandlerFunc{
		"false": falseParts,
		"slow":  func(_ http.ResponseWriter, req *http.Request) { <-req.Context().Done() },
	} {
		transfer := r.transferOver(&http.Client{Transport: badParts{r.group.URL(bad.group.Self()), answer, r.web.Transport}})
		transfer.turn = time.Millisecond
		g.eventually("it has the state despite a "+name+" peer", func() bool {
			_, s, err := transfer.fetch(t.Context(), bad.offer(t), state.Empty())
			return err == nil && s.Root() == bad.view.Load().State.Root()
		})
	}
}

func TestAReplicaReplaysTheEntriesThatItHasIfNoPeerGivesAState(t *testing.T) {
	g := newRegistry(t, 3)
	g.hold(g.save(g.leading(), g.fresh()))
	r := g.at(0)
	transfer := r.transferOver(&http.Client{Transport: badParts{"", falseParts, r.web.Transport}})
	for entries, want := range map[uint64]error{300_000: nil, 30e6: trie.ErrFalseReply} {
		_, s, err := transfer.fetchIfQuicker(t.Context(), g.at(1).offer(t), statetest.New(10), gap{entries, 20e6, time.Microsecond})
		if s != nil || !errors.Is(err, want) {
			t.Errorf("%d entries behind: it took a false state, or failed with %v and not %v", entries, err, want)
		}
	}
}

func TestAReplicaAppendsToItsStateFileAndStartsFromIt(t *testing.T) {
	g := newRegistry(t, 1)
	path := archive.StatePath(g.data(0))
	for range 8 {
		g.save(0, g.fresh())
	}
	g.stop(0)
	before, err := os.Stat(path)
	check(t, err)
	rebuilt := g.logs("the data directory is empty or damaged; fetching from the other replicas")
	g.startFrom(0, "")
	saved := g.save(0, g.fresh())
	g.stop(0)
	if after, err := os.Stat(path); err != nil || !os.SameFile(before, after) || after.Size() <= before.Size() {
		t.Errorf("the file was not appended to (%v)", err)
	}
	g.startFrom(0, "")
	if g.hold(saved); rebuilt.Load() {
		t.Error("it could not use the file")
	}
}
