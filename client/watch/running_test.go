package watch

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/logtest"
	"meridian.example/cadastre/internal/server"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// turn has a watch that goes on running read up to the present, and returns what it flags.
func (x polled) turn(t *testing.T, r *servertest.Registry) []entry.ID {
	x.events = nil
	for x.next < uint64(r.View().Tree.N) {
		events, err := x.poll(t.Context())
		logtest.Must(t, err)
		x.events = append(x.events, x.inOrder(events)...)
	}
	return x.flagged(t)
}

// doVoided makes a change, and returns the verdict that voids it.
func doVoided(r *servertest.Registry, op entry.Op, signers ...string) verdict.Verdict {
	index := uint64(r.View().Tree.N)
	return verdict.Verdict{Index: index, ID: r.Do(op, signers...), Class: verdict.Voided, Fault: rules.Voided}
}

// logSale logs a sale of one of ALICE's blocks with the key of one seller, and leaves the numbers where they were.
func logSale(r *servertest.Registry, alice, buyer entry.HolderID, block int, seller string) entry.ID {
	op := &entry.Transfer{From: alice, To: buyer, Range: servertest.Range(fmt.Sprintf("10.1.%d.0/24", block))}
	sale := r.Change(op, seller, "THIEF", "registrar")
	r.Forge(r.Change(op), sale)
	return sale.ID()
}

func TestARunningWatchJudgesWhatFollowsARecoveryWithTheKeysThatItLeft(t *testing.T) {
	for _, fromStart := range []bool{false, true} {
		for _, shown := range []bool{true, false} {
			r, alice, thief, _ := aliceAndThief(t)
			w := newResumer(t, r)
			if fromStart {
				w.position = Position{Next: 1}
			}
			added := doVoided(r, addKey(alice, "intruder"), "ALICE")
			removed := doVoided(r, &entry.RemoveContact{Holder: alice, Key: trusttest.Key("ALICE").Public()}, "intruder")
			x := w.poll()
			x.flagged(t)
			w.recover(r, added, removed)
			w.noHistories.Store(!shown)
			want := []entry.ID{logSale(r, alice, thief, 5, "intruder")}
			if own := logSale(r, alice, thief, 6, "ALICE"); !shown {
				want = append(want, own)
			}
			if flagged := x.turn(t, r); !slices.Equal(flagged, want) {
				t.Errorf("from the start %t, with verdicts %t: it flagged %v, want %v", fromStart, shown, flagged, want)
			}
		}
	}
}

func TestAForgottenListDoesNotLowerTheThreshold(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	undone := doVoided(r, addKey(alice, "undone"), "ALICE")
	r.Do(addKey(alice, "second"), "ALICE")
	r.Do(&entry.SetThreshold{Holder: alice, Role: entry.RoleTransfer, Need: 2}, "ALICE", "second")
	w := newResumer(t, r)
	r.Do(addKey(alice, "ordered"), "trustee-0", "trustee-1", "trustee-2")
	x := w.poll()
	x.flagged(t)
	w.recover(r, undone)
	sale := logSale(r, alice, thief, 5, "ordered")
	if flagged := x.turn(t, r); !slices.Equal(flagged, []entry.ID{sale}) {
		t.Errorf("it flagged %v, want the sale by one key of two", flagged)
	}
}

func TestARunningWatchDropsChangesToContactsThatAHoleLost(t *testing.T) {
	r, alice, _, _ := aliceAndThief(t)
	w := newResumer(t, r)
	first := uint64(r.View().Tree.N)
	r.Do(addKey(alice, "new"), "ALICE")
	r.Do(&entry.RemoveContact{Holder: alice, Key: trusttest.Key("ALICE").Public()}, "new")
	x := w.poll()
	x.flagged(t)
	recovery := &trust.Record{Lost: []trust.Hole{{First: first, End: x.next}}}
	recovery.Head.Size = x.next
	x.passBranch(recovery)
	if keys := x.at(x.next).Keys; keys != w.position.Keys {
		t.Errorf("it has the keys %s, want %s", keys, w.position.Keys)
	}
}

func TestManySalesDoNotKeepAWatchBeforeARecovery(t *testing.T) {
	const sales, pagesPerTry = 12, 2
	r, alice, buyer, _ := aliceAndThief(t)
	undone := doVoided(r, rename(buyer), "THIEF")
	for i := range sales {
		r.Do(&entry.Transfer{From: alice, To: buyer, Range: servertest.Range(fmt.Sprintf("10.1.%d.0/24", 100+i))}, "ALICE", "THIEF", "registrar")
		for j := range sales { // so that a page has one sale
			r.Do(&entry.SetFields{Holder: alice, Fields: entry.Fields{}.With("descr", fmt.Sprint(i, j))}, "ALICE")
		}
	}
	w := newResumer(t, r)
	var pages atomic.Int64
	var endTry atomic.Pointer[context.CancelFunc]
	replica := proxy(t, servertest.Serve(t, r, server.Config{Index: w.index}), func(out http.ResponseWriter, q *http.Request) bool {
		if q.URL.Path != api.PathHistory || !strings.Contains(q.URL.RawQuery, alice.String()) || pages.Add(1) <= pagesPerTry {
			return false
		}
		if end := endTry.Load(); end != nil {
			(*end)() // as if its time were up
		}
		http.NotFound(out, q)
		return true
	})
	var err error
	w.client, err = client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{replica}})
	logtest.Must(t, err)
	t.Cleanup(w.client.Close)
	w.recover(r, undone)
	logSale(r, alice, buyer, 5, "ALICE")
	x := w.poll()
	if flagged := x.flagged(t); len(flagged) > 0 {
		t.Errorf("it flagged %v", flagged)
	}
	for range 10 * sales {
		try, end := context.WithCancel(t.Context())
		endTry.Store(&end)
		pages.Store(0)
		_, err = x.revise(try)
		end()
		if err == nil {
			return
		}
	}
	t.Errorf("it never got through: %v", err)
}

func TestAWatchThatIsStoppedWhileItReadsBackFlagsNothing(t *testing.T) {
	r, alice, other, _ := aliceAndThief(t)
	lengthen(t, r, other)
	w := newResumer(t, r)
	w.position.Keys = withoutRoster(w.position.Keys)
	addClerk(r, alice, entry.RoleEdit)
	r.Do(rename(alice), "clerk")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	options := Options{Once: true, Mirrors: []string{proxy(t, w.mirror, func(_ http.ResponseWriter, q *http.Request) bool {
		if strings.HasSuffix(q.URL.Path, "/entries/003") || strings.HasSuffix(q.URL.Path, "/entries/004") {
			stop()
		}
		return false
	})}}
	options.Resume(w.position)
	stopped, err := Follow(ctx, w.client, "ALICE", options, func(e Event) error { return fmt.Errorf("it reported %v", e) })
	if !errors.Is(err, context.Canceled) || stopped != w.position {
		t.Errorf("it stopped at %s: %v", stopped, err)
	}
}

func TestAStolenKeyThatTheThiefRemovedIsListedAsLost(t *testing.T) {
	for _, running := range []bool{false, true} {
		r, alice, _, _ := aliceAndThief(t)
		w := newResumer(t, r)
		stolen := trusttest.Key("ALICE").Public()
		verdicts := verdict.List{doVoided(r, addKey(alice, "intruder"), "ALICE"), doVoided(r, &entry.RemoveContact{Holder: alice, Key: stolen}, "intruder")}
		if !running {
			w.flagged()
		}
		x := w.poll()
		x.flagged(t)
		r.Recover(func(record *trust.Record) {
			record.QuarantineRoot, record.Ruling.Stolen = verdicts.Root(), []rules.Theft{{Key: stolen, From: verdicts[0].Index}}
		})
		x.turn(t, r)
		if _, err := x.revise(t.Context()); err == nil {
			t.Fatal("it needed no verdicts")
		}
		logtest.Must(t, w.index.PutVerdicts(verdicts.Store()))
		events, err := x.revise(t.Context())
		logtest.Must(t, err)
		if !slices.ContainsFunc(events, func(e Event) bool { return slices.Contains(e.LostKeys, stolen) }) {
			t.Errorf("running %t: it reported %v", running, events)
		}
	}
}

func TestAKeyAddedSinceTheStartCountsWhileVerdictsAreLateUnlessTheRulingNamesItsSource(t *testing.T) {
	for _, ruling := range []string{"another's change", "a voided addition", "a stolen key"} {
		r, alice, other, _ := aliceAndThief(t)
		w := newResumer(t, r)
		w.position = Position{}
		x := w.poll()
		undone := doVoided(r, rename(other), "THIEF")
		added := doVoided(r, addKey(alice, "first"), "ALICE")
		r.Do(addKey(alice, "second"), "first")
		x.turn(t, r)
		r.Recover(func(record *trust.Record) {
			record.QuarantineRoot = verdict.List{undone}.Root()
			record.Ruling.Void = []rules.Void{{Index: undone.Index, ID: undone.ID}}
			switch ruling {
			case "a voided addition":
				record.Ruling.Void = []rules.Void{{Index: added.Index, ID: added.ID}}
			case "a stolen key":
				record.Ruling.Stolen = []rules.Theft{{Key: trusttest.Key("ALICE").Public(), From: added.Index}}
			}
		})
		w.noHistories.Store(true)
		r.Do(rename(alice), "second")
		if flagged := x.turn(t, r); (len(flagged) == 0) != (ruling == "another's change") {
			t.Errorf("after a ruling on %s it flagged %v", ruling, flagged)
		}
	}
}

func TestAChangeByAKeyAddedSinceTheStartWaitsForTheWholeLog(t *testing.T) {
	r, alice, _, _ := aliceAndThief(t)
	undone := doVoided(r, addKey(alice, "undone"), "ALICE")
	w := newResumer(t, r)
	x := w.poll()
	r.Do(addKey(alice, "new"), "ALICE")
	x.turn(t, r)
	w.recover(r, undone)
	x.turn(t, r)
	_, err := x.revise(t.Context()) // which forgets the list
	logtest.Must(t, err)
	r.Do(rename(alice), "new")
	events, err := x.poll(t.Context())
	logtest.Must(t, err)
	x.earlier = earlier{first: x.contacts.start}
	var limited atomic.Bool
	x.http = &http.Client{Transport: deadlineSpy{x.http.Transport, &limited}}
	logtest.Must(t, x.markSigners(t.Context(), events))
	if limited.Load() || events[0].Foreign {
		t.Errorf("time limit %t: %v", limited.Load(), events)
	}
}

// A deadlineSpy notes whether a request has a time limit.
type deadlineSpy struct {
	http.RoundTripper
	limited *atomic.Bool
}

func (s deadlineSpy) RoundTrip(q *http.Request) (*http.Response, error) {
	if _, ok := q.Context().Deadline(); ok && strings.Contains(q.URL.Path, "/entries/") {
		s.limited.Store(true)
	}
	return s.RoundTripper.RoundTrip(q)
}

func TestAKeyThatStemsFromAStolenOneDoesNotCountWhileVerdictsAreLate(t *testing.T) {
	r, alice, _, _ := aliceAndThief(t)
	added := doVoided(r, addKey(alice, "first"), "ALICE")
	w := newResumer(t, r)
	w.position = Position{}
	x := w.poll()
	r.Do(addKey(alice, "second"), "first")
	x.turn(t, r)
	r.Recover(func(record *trust.Record) {
		record.QuarantineRoot = verdict.List{added}.Root()
		record.Ruling.Stolen = []rules.Theft{{Key: trusttest.Key("ALICE").Public(), From: added.Index}}
	})
	w.noHistories.Store(true)
	r.Do(rename(alice), "second")
	if len(x.turn(t, r)) == 0 {
		t.Error("it flagged nothing")
	}
}
