package replica

import (
	"bytes"
	"context"
	"encoding/json"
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

// olderRelease answers as a replica does that serves no parts of its state.
type olderRelease struct{}

func (olderRelease) RoundTrip(req *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	http.NotFound(w, req)
	return w.Result(), nil
}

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
	older := &http.Client{Transport: olderRelease{}}
	for name, c := range map[string]struct {
		web     *http.Client
		gap     gap
		fetches bool
	}{
		"a quick link":                         {r.web, gap{300_000, 20e6, time.Microsecond}, true},
		"a slow link":                          {r.web, gap{300_000, 20e6, 50 * time.Microsecond}, false},
		"a slow link, and few keys":            {r.web, gap{30e6, 100_000, 50 * time.Microsecond}, true},
		"an older peer, after its first fetch": {older, gap{300_000, 4e6, 5 * time.Microsecond}, false},
		"an older peer, after a long absence":  {older, gap{30e6, 4e6, 5 * time.Microsecond}, true},
	} {
		_, s, err := r.transferOver(c.web).fetchIfQuicker(t.Context(), peer.offer(t), statetest.New(10), c.gap)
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

// The bytes here are those that releases 0.7.0 and 0.8.0 send and expect.
func TestAWholeStateTravelsInTheFormOfEarlierReleases(t *testing.T) {
	mux := http.NewServeMux()
	g := withStandIn(t, mux)
	r := g.at(0)
	reply, err := r.group.Client(2).Call(t.Context(), "/replica/state", nil)
	check(t, err)
	line, snapshot, _ := bytes.Cut(reply, []byte("\n"))
	var claimed struct {
		Note    json.RawMessage `json:"note"`
		Records json.RawMessage `json:"records"`
	}
	check(t, json.Unmarshal(line, &claimed))
	root := r.view.Load().State.Root()
	if !bytes.HasPrefix(snapshot, append([]byte("cadastre state v2\ncadastre trie snapshot v1\n"), root[:]...)) || claimed.Records == nil {
		t.Fatalf("it sends %s, and then %.60q", line, snapshot)
	}
	mux.HandleFunc("POST /replica/state", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(claimed)
		_, _ = w.Write(snapshot)
	})
	if _, s, err := r.transferOver(r.web).fetchWhole(t.Context(), 3); err != nil || s.Root() != root {
		t.Errorf("it does not take that from a peer: %v", err)
	}
}

func TestAPeerThatFallsSilentInAWholeStateIsGivenUp(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /replica/state", func(w http.ResponseWriter, req *http.Request) {
		_, _ = w.Write([]byte("{"))
		_ = http.NewResponseController(w).Flush()
		<-req.Context().Done()
	})
	r := withStandIn(t, mux).at(0)
	transfer := r.transferOver(r.web)
	transfer.turn = 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, _, err := transfer.fetchWhole(ctx, 3); err == nil || ctx.Err() != nil {
		t.Errorf("it waited until its caller gave up: %v", err)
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
