package reading

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client/watch"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// A mirror serves a registry's log, with junk for one entry unless hidden is 0.
type mirror struct {
	*servertest.Registry
	hidden        atomic.Uint64
	replicaIsDown atomic.Bool
}

func (m *mirror) Size() uint64        { return uint64(m.View().Tree.N) }
func (m *mirror) Holes() merkle.Holes { return nil }

func (m *mirror) Hash(level int, n uint64) (merkle.Hash, error) {
	if (n+1)<<level > m.Size() {
		return merkle.Hash{}, fs.ErrNotExist
	}
	return m.Registry.Hash(level, n)
}

func (m *mirror) Hashes(level int, first uint64, count int) ([]merkle.Hash, error) {
	return logstore.HashesOf(m, level, first, count)
}

func (m *mirror) Read(first uint64, count int, _ *segment.Buffer) ([][]byte, error) {
	entries, err := m.Entries(int64(first), count)
	entries = slices.Clone(entries)
	if at := m.hidden.Load(); at > 0 && at-first < uint64(len(entries)) {
		entries[at-first] = []byte("junk")
	}
	return entries, err
}

// watching returns a registry in which ALICE has made a record, and a way to open tabs of one browser.
func watching(t *testing.T) (*mirror, func() *watches) {
	m := &mirror{Registry: servertest.New(t)}
	m.Member("ALICE", "10.1.0.0/16")
	m.Member("BOB", "10.2.0.0/16")
	m.Describe("ALICE", entry.KindAssignment, "10.1.1.0/24", "netname", "FIRST")
	s := httptest.NewServer(http.StripPrefix("/log", tiles.Handler(m, func() []byte { return m.View().Checkpoint })))
	t.Cleanup(s.Close)
	replica := httputil.NewSingleHostReverseProxy(must(url.Parse(m.URL())))
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if m.replicaIsDown.Load() {
			panic(http.ErrAbortHandler)
		}
		replica.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	at, dir := trust.Addresses{Replicas: []string{front.URL}, Cosigners: map[string]string{"mirror-0": s.URL}}, t.TempDir()
	return m, func() *watches { return openAt(t, m.Registry, dir, at).watches }
}

var alices = ChangesRequest{Holder: "ALICE"}

func TestChangesGoOnFromWhatWasConfirmedAndNotFromWhatWasShown(t *testing.T) {
	m, tab := watching(t)
	if cost := must(tab().cost(t.Context(), alices)); !strings.Contains(cost.Says, "the whole log") || !cost.Confirmed.IsZero() {
		t.Errorf("with no base: %+v", cost)
	}
	w := tab()
	must(w.changes(t.Context(), alices))
	all := must(w.changes(t.Context(), alices))
	if !all.Complete || len(all.Entries) != 3 || !strings.Contains(all.Entries[0].Says, "FIRST") {
		t.Fatalf("%+v", all)
	}
	m.Describe("ALICE", entry.KindAssignment, "10.1.2.0/24", "netname", "MEANWHILE")
	m.Describe("BOB", entry.KindAssignment, "10.2.2.0/24", "netname", "ANOTHERS")
	if _, err := tab().confirm(t.Context(), ConfirmRequest{all.Confirm}); err == nil {
		t.Error("a tab confirmed a list that it never showed")
	}
	must(w.confirm(t.Context(), ConfirmRequest{all.Confirm}))

	if since := must(tab().changes(t.Context(), alices)); !since.Complete || len(since.Entries) != 1 || !strings.Contains(since.Entries[0].Says, "MEANWHILE") {
		t.Errorf("%+v", since)
	}
	must(0, os.WriteFile(w.path(m.View().State.HoldersByHandle("ALICE")[0]), []byte("{"), 0o600))
	if _, err := tab().changes(t.Context(), alices); err == nil {
		t.Error("a damaged confirmation is passed over")
	}
	if again := must(tab().changes(t.Context(), ChangesRequest{Holder: "ALICE", Everything: true})); len(again.Entries) != 4 {
		t.Errorf("%+v", again)
	}
}

func TestAListThatAMirrorShortensIsNotCompleteAndCannotBeConfirmed(t *testing.T) {
	testenv.Slow(t)
	m, tab := watching(t)
	m.hidden.Store(m.Size() - 2)
	if c := must(tab().changes(t.Context(), alices)); c.Complete || c.Confirm != "" || !strings.Contains(c.Summary, "NOT PROVEN") {
		t.Errorf("%+v", c)
	}
}

func TestAnyDoubtKeepsAListFromBeingComplete(t *testing.T) {
	sold := watch.Stretch{Numbers: servertest.Range("10.1.0.0/16"), First: 10, End: 20}
	for name, c := range map[string]struct {
		tell     func(*findings)
		complete bool
	}{
		"a base":                       {func(f *findings) { f.restOn(watch.Basis{Size: 30}) }, true},
		"a base, and marks in doubt":   {func(f *findings) { f.restOn(watch.Basis{Size: 30, Assignments: true}) }, true},
		"numbers that were sold":       {func(f *findings) { f.restOn(watch.Basis{Unproven: []watch.Stretch{sold}}) }, false},
		"the same, but confirmed":      {func(f *findings) { f.skipBelow = 20; f.restOn(watch.Basis{Unproven: []watch.Stretch{sold}}) }, true},
		"the same, but half confirmed": {func(f *findings) { f.skipBelow = 19; f.restOn(watch.Basis{Unproven: []watch.Stretch{sold}}) }, false},
		"junk":                         {func(f *findings) { f.restOn(watch.Basis{Junk: 1}) }, false},
		"trouble":                      {func(f *findings) { f.doubt(errors.New("fenced")) }, false},
		"a read that took long":        {func(f *findings) { f.doubt(watch.ErrBehind) }, true},
		"a recovery that undid more":   {func(f *findings) { _ = f.take(watch.Event{Recovery: true, More: true}) }, false},
	} {
		f := new(findings)
		if c.tell(f); f.show(plan{holder: new(state.Holder)}, names{}).Complete != c.complete {
			t.Errorf("with %s, complete is %t", name, !c.complete)
		}
	}
}

func TestALongListKeepsEveryFlaggedEntryAndTheNewestOthers(t *testing.T) {
	const count = 5 * mostPlain
	f := new(findings)
	for i := range uint64(count) {
		_ = f.take(watch.Event{Index: i, Confirm: i%100 == 0})
	}
	c := f.show(plan{holder: new(state.Holder)}, names{})
	const flagged = count / 100
	if c.Complete || len(c.Entries) != mostPlain+flagged || c.Omitted != count-len(c.Entries) || c.Entries[1].Index != count-2 || c.Entries[len(c.Entries)-1].Index != 0 {
		t.Errorf("%d entries, and %d left out", len(c.Entries), c.Omitted)
	}
	if !strings.Contains(c.Summary, fmt.Sprint(flagged, " for you")) {
		t.Error(c.Summary)
	}
}

func TestALongReadIsAskedAboutWithItsSize(t *testing.T) {
	holder := new(state.Holder)
	for want, p := range map[string]plan{
		"whole log, which has 600,000,000 entries: about 60 GB": {holder: holder, size: 600e6},
		"which is 1,000,000 entries: about 102 MB":              {holder: holder, size: 600e6, base: 599e6},
		"2,000,000 entries logged since you last confirmed":     {holder: holder, size: 600e6, since: watch.Position{Next: 598e6}},
	} {
		if cost := p.cost(); !cost.Costly || !strings.Contains(cost.Says, want) {
			t.Errorf("want %q, got %+v", want, cost)
		}
	}
}

func TestALaterRecoverysRevisionsAreShownThoughTheirEntriesWereConfirmed(t *testing.T) {
	f := &findings{skipBelow: 10}
	for _, e := range []watch.Event{{Index: 3}, {Index: 5, Recovery: true}, {Index: 3, Revised: true}, {Index: 9}, {Index: 10, Recovery: true}, {Index: 9, Revised: true}} {
		_ = f.take(e)
	}
	if len(f.events) != 2 || f.events[0].Index != 10 || !f.events[1].Revised {
		t.Errorf("%v", f.events)
	}
}

func TestARecoveryThatGaveEntriesUpEndsAConfirmation(t *testing.T) {
	m, tab := watching(t)
	w := tab()
	must(w.confirm(t.Context(), ConfirmRequest{must(w.changes(t.Context(), alices)).Confirm}))
	for _, givesUp := range []bool{false, true} {
		m.Recover(func(r *trust.Record) {
			if givesUp {
				r.Abandoned = []checkpoint.Tree{{Size: m.Size() + 5, Root: checkpoint.Hash{1}}}
			}
		})
		if cost := must(w.cost(t.Context(), alices)); cost.Confirmed.IsZero() != givesUp {
			t.Errorf("after a recovery that gives up (%t): %+v", givesUp, cost)
		}
	}
}

func TestTheListNeedsNoReplicaAndNoHolderThatStillExists(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	m, tab := watching(t)
	w, byID := tab(), ChangesRequest{Holder: partyWith(m.View().State.HoldersByHandle("ALICE")[0], "").Query}
	if gone := must(w.changes(t.Context(), ChangesRequest{Holder: partyWith(entry.HolderID{1}, "").Query})); !strings.Contains(fmt.Sprint(gone.Warnings), "no longer exists") {
		t.Errorf("%+v", gone)
	}
	must(w.confirm(t.Context(), ConfirmRequest{must(w.changes(t.Context(), byID)).Confirm}))
	m.Describe("ALICE", entry.KindAssignment, "10.1.2.0/24", "netname", "MEANWHILE")
	m.replicaIsDown.Store(true)
	if c := must(tab().changes(t.Context(), byID)); len(c.Entries) != 1 || !strings.Contains(c.Entries[0].Says, "MEANWHILE") || !strings.Contains(fmt.Sprint(c.Warnings), "No replica") {
		t.Errorf("%+v", c)
	}
}

func TestAnEntryThatARecoveryRevisesIsListedAndCountedOnce(t *testing.T) {
	const count = 3 * mostPlain
	f := new(findings)
	for i := range uint64(count) {
		_ = f.take(watch.Event{Index: i})
	}
	// The first was left out by now, and the recovery has the index of the change that follows it.
	for _, e := range []watch.Event{{Index: count, Recovery: true}, {Index: 0, Revised: true}, {Index: count - 1, Revised: true}, {Index: count}} {
		_ = f.take(e)
	}
	if c := f.show(plan{holder: new(state.Holder)}, names{}); len(c.Entries)+c.Omitted != count+2 || len(c.Entries) != mostPlain+3 {
		t.Errorf("%d entries, and %d left out", len(c.Entries), c.Omitted)
	}
}
