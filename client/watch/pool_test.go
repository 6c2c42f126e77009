package watch

import (
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/logtest"
	"meridian.example/cadastre/internal/server/servertest"
)

func TestARunningWatchOfThePoolFollowsNumbersThatAreAdded(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	options := Options{Mirrors: []string{new(mirror).serve(t, r)}, Once: true, Trouble: func(err error) { t.Error(err) }}
	w, err := newWatcher(t.Context(), open(t, r), entry.Pool.String(), options)
	logtest.Must(t, err)
	defer w.http.CloseIdleConnections()
	flagged := func() []entry.ID {
		events, err := w.poll(t.Context())
		logtest.Must(t, err)
		return polled{w, events}.flagged(t)
	}
	flagged()

	block, sold := servertest.Range("192.0.2.0/25"), servertest.Range("192.0.2.128/25")
	r.Do(&entry.AddNumbers{Range: servertest.Range("192.0.2.0/24")}, "registrar")
	r.Do(&entry.Transfer{From: entry.Pool, To: alice, Range: sold}, "ALICE", "registrar")
	r.Do(&entry.Transfer{From: alice, To: thief, Range: sold}, "ALICE", "THIEF", "registrar")
	forged := r.Change(&entry.Transfer{From: alice, To: thief, Range: block}, "THIEF")
	r.Forge(r.Change(&entry.Transfer{From: entry.Pool, To: thief, Range: block}, "THIEF", "registrar"), forged)
	if got := flagged(); !slices.Equal(got, []entry.ID{forged.ID()}) {
		t.Errorf("flagged %v, want only the theft that does not name the pool", got)
	}
	if held := w.holdings.heldBefore(w.next); !slices.Contains(held, block) {
		t.Errorf("the position has %v", held)
	}
}
