package watch

import (
	"slices"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/logtest"
	"meridian.example/cadastre/internal/server"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

func TestAResumedWatchStillFollowsStolenNumbers(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	fence := r.Member("FENCE", "10.3.0.0/16")
	position := Position{Epoch: 1, Next: uint64(r.View().Tree.N)}
	c, err := client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{servertest.Serve(t, r, server.Config{Index: r.Index()})}})
	logtest.Must(t, err)
	defer c.Close()
	mirrors := []string{new(mirror).serve(t, r)}
	run := func() []Event {
		var events []Event
		options := Options{Mirrors: mirrors, Epoch: position.Epoch, From: position.Next, Stolen: position.Stolen, Once: true}
		next, err := Follow(t.Context(), c, "ALICE", options, func(e Event) error { events = append(events, e); return nil })
		logtest.Must(t, err)
		position, err = ParsePosition(next.String())
		logtest.Must(t, err)
		return events
	}
	stolen, sold := servertest.Range("10.1.5.0/24"), servertest.Range("10.1.9.0/24")
	r.Do(&entry.Transfer{From: alice, To: thief, Range: sold}, "ALICE", "THIEF", "registrar")
	theft := &entry.Transfer{From: alice, To: thief, Range: stolen}
	r.Forge(r.Change(theft, "ALICE", "THIEF"), r.Change(theft, "THIEF"))
	run()
	run() // the numbers outlast a run that sees nothing
	r.Do(&entry.Transfer{From: thief, To: fence, Range: sold}, "THIEF", "FENCE", "registrar")
	resale := r.Do(&entry.Transfer{From: thief, To: fence, Range: stolen}, "THIEF", "FENCE", "registrar")
	if events := run(); len(events) != 1 || events[0].ID != resale || !events[0].Foreign {
		t.Errorf("got %v, want the resale of the stolen block, flagged", events)
	}
}

func TestAResumedWatchDoesNotRepeatAnEarlierRecoverysRevisions(t *testing.T) {
	r := newRobbery(t)
	r.recover()
	logtest.Must(t, r.index.PutVerdicts(r.verdicts.Store()))
	alice, err := open(t, r.Registry).Holder(t.Context(), "ALICE")
	logtest.Must(t, err)
	index := uint64(r.View().Tree.N)
	id := r.Do(&entry.SetFields{Holder: alice.ID, Fields: entry.Fields{}.With("descr", "Bad")}, "ALICE")
	stopped := Position{Epoch: 2, Next: uint64(r.View().Tree.N)}
	r.verdicts = append(r.verdicts, verdict.Verdict{Index: index, ID: id, Class: verdict.Voided, Fault: rules.Voided})
	r.recover()
	logtest.Must(t, r.index.PutVerdicts(r.verdicts.Store()))
	if revised, _, err := r.revisedFrom(t, stopped); err != nil || !slices.Equal(revised, []uint64{index}) {
		t.Errorf("revised %v, want only %d: %v", revised, index, err)
	}
}

func TestARulingThatReachesBackRepeatsNoRevision(t *testing.T) {
	r := newRobbery(t)
	alice, err := open(t, r.Registry).Holder(t.Context(), "ALICE")
	logtest.Must(t, err)
	sale := r.verdicts[0]
	r.verdicts = r.verdicts[1:] // the first recovery lets the sale stand
	partial := verdict.Verdict{Index: uint64(r.View().Tree.N), Class: verdict.Voided, Fault: rules.Voided}
	partial.ID = r.Do(&entry.Transfer{From: alice.ID, To: entry.Pool, Range: servertest.Range("10.1.8.0/23")}, "ALICE", "registrar")
	partial.Skipped = []number.Range{servertest.Range("10.1.8.0/24")}
	r.verdicts = append(r.verdicts, partial)
	position := r.before
	run := func(want ...uint64) {
		t.Helper()
		revised, next, err := r.revisedFrom(t, position)
		if err != nil || !slices.Equal(revised, want) {
			t.Fatalf("from %s it revised %v, want %v: %v", position, revised, want, err)
		}
		position, err = ParsePosition(next.String())
		logtest.Must(t, err)
	}
	rule := func() {
		r.Recover(func(record *trust.Record) {
			record.QuarantineRoot = r.verdicts.Root()
			record.Ruling.Void = []rules.Void{{Index: sale.Index, ID: sale.ID}}
		})
		logtest.Must(t, r.index.PutVerdicts(r.verdicts.Store()))
	}
	run()
	r.recover()
	logtest.Must(t, r.index.PutVerdicts(r.verdicts.Store()))
	run(r.verdicts[0].Index, partial.Index)
	run() // what was told outlasts a run that sees nothing
	r.verdicts = slices.Insert(r.verdicts, 0, sale)
	rule()
	run(sale.Index)
	r.verdicts[2].Skipped = nil // more of it is undone, which is news
	rule()
	run(partial.Index)
}
