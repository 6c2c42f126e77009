package watch

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/logstore"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/archive/tiles"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// A mirror serves a test registry's log, with junk in place of the entries that
// hide picks.
type mirror struct {
	registry *servertest.Registry
	hide     func([]byte) bool
}

func (m *mirror) Size() uint64        { return uint64(m.registry.View().Tree.N) }
func (m *mirror) Holes() merkle.Holes { return nil }

func (m *mirror) Hash(level int, n uint64) (merkle.Hash, error) {
	if (n+1)<<level > m.Size() {
		return merkle.Hash{}, fs.ErrNotExist
	}
	hashes, err := m.registry.ReadHashes([]int64{tlog.StoredHashIndex(level, int64(n))})
	return hashes[0], err
}

func (m *mirror) Hashes(level int, first uint64, count int) ([]merkle.Hash, error) {
	return logstore.HashesOf(m, level, first, count)
}

func (m *mirror) Read(first uint64, count int, _ *segment.Buffer) ([][]byte, error) {
	entries, err := m.registry.Entries(int64(first), count)
	entries = slices.Clone(entries)
	for i, logged := range entries {
		if m.hide != nil && m.hide(logged) {
			entries[i] = []byte("junk")
		}
	}
	return entries, err
}

func (m *mirror) serve(t *testing.T, r *servertest.Registry) string {
	m.registry = r
	mux := http.NewServeMux()
	mux.Handle("/log/", http.StripPrefix("/log", tiles.Handler(m, func() []byte { return m.registry.View().Checkpoint })))
	mux.HandleFunc("/epochs", func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(trust.Bundle{Records: m.registry.View().Chain.Records(1)}.Marshal())
	})
	s := httptest.NewServer(mux)
	t.Cleanup(s.Close)
	return s.URL
}

func open(t *testing.T, r *servertest.Registry) *client.Client {
	c, err := client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{r.URL()}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestMirrorCannotHideAChange(t *testing.T) {
	r := servertest.New(t)
	r.Member("ALICE", "10.1.0.0/16")
	liar := (&mirror{hide: func(b []byte) bool { return entry.Code(b[1]) == entry.CodeTransfer }}).serve(t, r)
	var events []Event
	run := func(mirrors ...string) (uint64, error) {
		return Run(t.Context(), open(t, r), "ALICE", Options{Mirrors: mirrors, From: 1, Once: true}, func(e Event) error { events = append(events, e); return nil })
	}
	if next, err := run(liar); err == nil || next != 1 || len(events) > 0 {
		t.Fatalf("through a lying mirror: next %d, %v, %v", next, events, err)
	}
	if next, err := run(liar, new(mirror).serve(t, r)); err != nil || next != uint64(r.View().Tree.N) || len(events) != 3 { // the pool's addition, the enrolment, the allocation
		t.Errorf("with an honest one too: next %d, %v, %v", next, events, err)
	}
}

func TestStolenNumbersAreFollowedThroughResaleAndRecovery(t *testing.T) {
	r := servertest.New(t)
	thief, fence := r.Member("THIEF", "10.2.0.0/16"), r.Member("FENCE", "10.3.0.0/16")
	start := uint64(r.View().Tree.N)
	alice := r.Member("ALICE", "10.1.0.0/16")
	// The replicas stay at this point. Only the mirror goes on.
	c, m := open(t, r.Clone()), new(mirror)
	block := servertest.Range("10.1.5.0/24")
	r.Do(&entry.Transfer{From: alice, To: thief, Range: block}, "trustee-0", "trustee-1", "trustee-2")
	r.Do(&entry.Transfer{From: thief, To: fence, Range: servertest.Range("10.2.0.0/24")}, "THIEF", "FENCE", "registrar")
	r.Do(&entry.Transfer{From: thief, To: fence, Range: block}, "THIEF", "FENCE", "registrar")

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var got []string
	_, err := Run(ctx, c, "ALICE", Options{Mirrors: []string{m.serve(t, r)}, From: start}, func(e Event) error {
		text, _, _ := strings.Cut(e.Says, " ")
		if e.Foreign {
			text = "foreign " + text
		}
		if got = append(got, text); len(got) == 4 {
			r.Recover(nil)
		} else if e.Recovery {
			cancel()
		}
		return nil
	})
	if want := []string{"enrol", "transfer", "foreign transfer", "foreign transfer", "The"}; !slices.Equal(got, want) || !errors.Is(err, context.Canceled) {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
}

func TestAMirrorCannotSendTheWatchElsewhere(t *testing.T) {
	r := servertest.New(t)
	r.Member("ALICE", "10.1.0.0/16")
	elsewhere := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("%s was fetched", r.URL) }))
	defer elsewhere.Close()
	steering := httptest.NewServer(http.RedirectHandler(elsewhere.URL, http.StatusFound))
	defer steering.Close()
	if _, err := Run(t.Context(), open(t, r), "ALICE", Options{Mirrors: []string{steering.URL}, Once: true}, func(Event) error { return nil }); err == nil {
		t.Error("the watch reached the present without a mirror")
	}
}

func TestResumingAfterABranchWasGivenUpMissesNothing(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	rename := func(r *servertest.Registry, name string) {
		r.Do(&entry.SetFields{Holder: alice, Fields: entry.Fields{}.With("descr", name)}, "ALICE")
	}
	follow := func(r *servertest.Registry, from Position) (said []string, next Position) {
		options := Options{Mirrors: []string{new(mirror).serve(t, r)}, Epoch: from.Epoch, From: from.Next, Once: true}
		next, err := Follow(t.Context(), open(t, r), "ALICE", options, func(e Event) error {
			said = append(said, strings.Fields(e.Says)[1])
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		return said, next
	}
	branch := r.Clone()
	for i := range 4 {
		rename(branch, strings.Repeat("x", i+1))
	}
	_, stopped := follow(branch, Position{})
	r.Recover(func(record *trust.Record) {
		record.Abandoned = []checkpoint.Tree{{Size: stopped.Next, Root: branch.View().Tree.Hash}}
		record.QuarantineRoot = verdict.List{}.Root() // this replica has no history to ask for verdicts
	})
	rename(r, "new")
	for _, from := range []Position{stopped, {Next: stopped.Next}} {
		said, next := follow(r, from)
		if len(said) != 2 || said[1] != `descr="new"` {
			t.Errorf("from %s: reported %q, want the recovery and the change after it", from, said)
		}
		if again, _ := follow(r, next); len(again) > 0 {
			t.Errorf("from %s: reported %q again", next, again)
		}
	}
}
