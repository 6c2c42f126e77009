package watch

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/logtest"
	"meridian.example/cadastre/internal/server"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// stealUnnamed takes a block of ALICE's by a transfer that says that it is the pool's.
func stealUnnamed(r *servertest.Registry, alice, thief entry.HolderID, block string) entry.ID {
	forged := r.Change(&entry.Transfer{From: entry.Pool, To: thief, Range: servertest.Range(block)}, "THIEF", "registrar")
	r.Forge(r.Change(&entry.Transfer{From: alice, To: thief, Range: servertest.Range(block)}, "ALICE", "THIEF"), forged)
	return forged.ID()
}

// allocateMany gives ALICE more ranges than a position lists, with gaps between. The last is 10.104.255.0/25.
func allocateMany(t *testing.T, r *servertest.Registry, alice entry.HolderID) {
	var batch []server.Submission
	for i := range 5 * 256 {
		block := servertest.Range(fmt.Sprintf("10.%d.%d.0/25", 100+i/256, i%256))
		batch = append(batch, server.Submission{Change: r.Change(&entry.Transfer{From: entry.Pool, To: alice, Range: block}, "ALICE", "registrar")})
	}
	r.Submit(t.Context(), batch)
}

func (w *resumer) wantFlagged(want ...entry.ID) {
	w.t.Helper()
	if got := w.flagged(); !slices.Equal(got, want) {
		w.t.Errorf("flagged %v, want %v", got, want)
	}
}

func (w *resumer) warned(text string) bool {
	return slices.ContainsFunc(w.warnings, func(warning string) bool { return strings.Contains(warning, text) })
}

func (w *resumer) recover(r *servertest.Registry, verdicts ...verdict.Verdict) {
	r.Recover(func(record *trust.Record) { record.QuarantineRoot = verdict.List(verdicts).Root() })
	logtest.Must(w.t, w.index.PutVerdicts(verdict.List(verdicts).Store()))
}

// voidedTransfer logs a transfer and leaves the state as it was, which is how a recovery that voids it leaves them.
// Its watch is of a copy in which the transfer took effect.
func voidedTransfer(t *testing.T, r *servertest.Registry, op *entry.Transfer) (*resumer, verdict.Verdict) {
	index, before := uint64(r.View().Tree.N), r.Clone()
	id := before.Do(op, "ALICE", "THIEF", "registrar")
	stopped := newResumer(t, before).position
	r.Forge(r.Change(op), r.Change(op, "ALICE", "THIEF", "registrar"))
	w := newResumer(t, r)
	w.position = stopped
	return w, verdict.Verdict{Index: index, ID: id, Class: verdict.Voided, Fault: rules.Voided}
}

func TestAResumedWatchSeesATheftOfTheLastOfVeryManyRanges(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	allocateMany(t, r, alice)
	w := newResumer(t, r)
	r.Do(&entry.Transfer{From: entry.Pool, To: thief, Range: servertest.Range("10.104.254.128/25")}, "THIEF", "registrar")
	w.wantFlagged(stealUnnamed(r, alice, thief, "10.104.255.0/25"))
}

func TestAWatchThatLostItsListOfVeryManyRangesSaysWhenItCannotSee(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	allocateMany(t, r, alice)
	w := newResumer(t, r)
	forget := func() { logtest.Must(t, os.RemoveAll(filepath.Join(w.client.Dir(), "watch"))) }
	forget()
	r.Do(&entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.104.9.0/25")}, "ALICE", "THIEF", "registrar")
	r.Do(&entry.Transfer{From: thief, To: alice, Range: servertest.Range("10.2.9.0/25")}, "ALICE", "THIEF", "registrar")
	w.wantFlagged()
	forget()
	stealUnnamed(r, alice, thief, "10.104.255.0/25")
	if _, err := w.run(); err == nil || !strings.Contains(err.Error(), "a theft may have been missed") {
		t.Errorf("it ended with %v", err)
	}
}

func TestAResumedWatchFlagsATheftThatFollowsARecovery(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	fence := r.Member("FENCE", "10.3.0.0/16")
	w := newResumer(t, r)
	w.recover(r)
	w.wantFlagged(stealUnnamed(r, alice, thief, "10.1.5.0/24"))
	w.wantFlagged(r.Do(&entry.Transfer{From: thief, To: fence, Range: servertest.Range("10.1.5.0/24")}, "THIEF", "FENCE", "registrar"))
}

func TestAWatchThatRanThroughARecoveryStillListsItsNumbers(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	w := newResumer(t, r)
	trigger := r.Do(&entry.SetFields{Holder: alice, Fields: entry.Fields{}.With("descr", "Alice")}, "ALICE")
	options := Options{Mirrors: []string{w.mirror}}
	options.Resume(w.position)
	var err error
	stop := errors.New("enough")
	w.position, err = Follow(t.Context(), w.client, "ALICE", options, func(e Event) error {
		switch {
		case e.ID == trigger:
			w.recover(r)
		case e.Recovery:
			r.Do(&entry.SetFields{Holder: alice, Fields: entry.Fields{}.With("descr", "Last")}, "ALICE")
		default:
			return stop
		}
		return nil
	})
	if !errors.Is(err, stop) {
		t.Fatal(err)
	}
	w.wantFlagged(stealUnnamed(r, alice, thief, "10.1.5.0/24"))
}

func TestNumbersWhosePurchaseWasUndoneAreNamedAndStayInThePosition(t *testing.T) {
	r, alice, seller, _ := aliceAndThief(t)
	w, undone := voidedTransfer(t, r, &entry.Transfer{From: seller, To: alice, Range: servertest.Range("10.2.5.0/24")})
	w.recover(r, undone)
	w.wantFlagged()
	if !w.warned("does not list 10.2.5.0/24") || w.position.Held != "10.1.0.0/16,10.2.5.0/24" {
		t.Errorf("it warned %q, and stopped at %s", w.warnings, w.position)
	}
}

func TestAWatchSaysThatNumbersWhichWereGivenBackHaveGoneAgain(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	w, undone := voidedTransfer(t, r, &entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")})
	w.recover(r, undone)
	forged := stealUnnamed(r, alice, thief, "10.1.5.0/24")
	w.flagged()
	if !w.warned("undid a sale of 10.1.5.0/24") {
		t.Fatalf("it warned %q", w.warnings)
	}
	_, advice, _ := strings.Cut(w.warnings[0], "watch from ")
	var err error
	w.position, err = ParsePosition(advice)
	logtest.Must(t, err)
	w.wantFlagged(forged)
}

func TestARunningWatchFlagsATheftOfNumbersWhoseSaleItSawUndone(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	op := &entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")}
	from := uint64(r.View().Tree.N)
	w, undone := voidedTransfer(t, r, op)
	var forged entry.ID
	flagged, stop := false, errors.New("enough")
	_, err := Follow(t.Context(), w.client, "ALICE", Options{Mirrors: []string{w.mirror}, From: from}, func(e Event) error {
		switch {
		case e.ID == undone.ID && !e.Revised:
			w.recover(r, undone)
			forged = stealUnnamed(r, alice, thief, "10.1.5.0/24")
		case e.ID == forged && !e.Recovery:
			flagged = e.Foreign
			return stop
		}
		return nil
	})
	if !flagged {
		t.Errorf("the forged allocation was not flagged, and the watch ended with %v", err)
	}
}

func TestATheftThatIsLoggedOnlyAfterARecoverysListLackedTheNumbersIsFlagged(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	block := servertest.Range("10.1.5.0/24")
	w := newResumer(t, r)
	w.recover(r)
	// The state loses the block, while the log shows nothing that touches it or ALICE.
	r.Forge(r.Change(&entry.Transfer{From: alice, To: thief, Range: block}, "ALICE", "THIEF"),
		r.Change(&entry.SetFields{Holder: thief, Fields: entry.Fields{}.With("descr", "nothing")}, "THIEF"))
	w.wantFlagged()
	if !w.warned("does not list 10.1.5.0/24") {
		t.Errorf("it warned %q", w.warnings)
	}
	w.wantFlagged()
	forged := r.Change(&entry.Transfer{From: entry.Pool, To: thief, Range: block}, "THIEF", "registrar")
	r.Forge(r.Change(&entry.SetFields{Holder: thief, Fields: entry.Fields{}.With("descr", "still nothing")}, "THIEF"), forged)
	w.wantFlagged(forged.ID())
}
