package watch

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/logtest"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/server"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
)

// withAnyKeys runs a test from a position with a roster, with fingerprints alone, and with no keys.
func withAnyKeys(w *resumer, test func()) {
	stopped := w.position
	for _, keys := range []string{stopped.Keys, withoutRoster(stopped.Keys), ""} {
		w.position = stopped
		w.position.Keys = keys
		test()
	}
}

// A large holder's history takes longer to read than events can wait. These replicas give none at all.
func TestANewKeyCountsWithoutTheHoldersHistory(t *testing.T) {
	r, alice, _, _ := aliceAndThief(t)
	w := newResumer(t, r)
	w.noHistories.Store(true)
	addClerk(r, alice, entry.RoleEdit)
	r.Do(rename(alice), "clerk")
	withAnyKeys(w, func() { w.wantFlagged() })
}

func TestAPositionPassesAnOrderWithoutTheHoldersHistory(t *testing.T) {
	r, alice, _, _ := aliceAndThief(t)
	w := newResumer(t, r)
	w.noHistories.Store(true)
	order := r.Do(&entry.Transfer{From: alice, To: entry.Pool, Range: servertest.Range("10.1.5.0/24")}, "trustee-0", "trustee-1", "trustee-2", "registrar")
	withAnyKeys(w, func() {
		w.wantFlagged(order)
		if w.position.Next != uint64(r.View().Tree.N) {
			t.Errorf("it stopped at %s", w.position)
		}
	})
}

func TestARunReadsOnForAnOrderThatItCouldNotJudgeInTime(t *testing.T) {
	r, alice, _, _ := aliceAndThief(t)
	w := newResumer(t, r)
	w.position.Keys = ""
	r.Do(&entry.Transfer{From: alice, To: entry.Pool, Range: servertest.Range("10.1.5.0/24")}, "trustee-0", "trustee-1", "trustee-2", "registrar")
	x := w.withNoPast()
	x.flagged(t)
	x.options.Mirrors = []string{w.mirror}
	x.settleDoubts(t.Context())
	if p := x.at(x.next); p.Next != uint64(r.View().Tree.N) {
		t.Errorf("it stopped at %s", p)
	}
}

// lengthen logs a few tiles of another holder's changes.
func lengthen(t *testing.T, r *servertest.Registry, other entry.HolderID) {
	var batch []server.Submission
	for i := range 5 * segment.TileSize {
		batch = append(batch, server.Submission{Change: r.Change(&entry.Withdraw{Holder: other, Transfer: entry.ID{1, byte(i), byte(i >> 8)}}, "THIEF")})
	}
	r.Submit(t.Context(), batch)
}

func TestPlainUseDoesNotReadTheWholeLog(t *testing.T) {
	r, alice, other, _ := aliceAndThief(t)
	lengthen(t, r, other)
	undone := logVoided(r, &entry.Transfer{From: entry.Pool, To: other, Range: servertest.Range("10.9.0.0/24")})
	drafts := []*entry.Change{
		r.Change(addKey(alice, "clerk"), "ALICE"),
		r.Change(&entry.Transfer{From: alice, To: other, Range: servertest.Range("10.1.5.0/24")}, "clerk", "THIEF", "registrar"),
	}
	r.Do(addKey(alice, "spare"), "ALICE")
	w := newResumer(t, r)
	for _, draft := range drafts {
		r.Forge(draft, draft)
	}
	w.recover(r, undone)
	r.Do(rename(alice), "clerk")
	x := w.poll()
	if flagged := x.flagged(t); len(flagged) > 0 || len(w.warnings) > 0 || x.earlier.first < 4*segment.TileSize {
		t.Errorf("it flagged %v, warned %q, and read back to entry %d", flagged, w.warnings, x.earlier.first)
	}
}

func TestAMirrorCannotHideTheHoldersPast(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	op := &entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")}
	sale := deadSales["withdrawn"](nil, r, op)
	lengthen(t, r, thief)
	w := newResumer(t, r)
	r.Forge(r.Change(op, "ALICE", "THIEF"), sale)
	x := w.poll()
	liar := (&mirror{hide: func(b []byte) bool {
		change, err := entry.ParseChange(b)
		return err == nil && change.Op.Code() == entry.CodeWithdraw && change.Parties()[0] == alice
	}}).serve(t, r)
	x.options.Mirrors, x.quickest = []string{liar, w.mirror}, liar
	if flagged := x.flagged(t); !slices.Equal(flagged, []entry.ID{sale.ID()}) {
		t.Errorf("it flagged %v", flagged)
	}
}

func TestAPositionWithVeryManyKeysNeedsNoPast(t *testing.T) {
	r, alice, _, _ := aliceAndThief(t)
	for i := range maxRoster {
		r.Do(addKey(alice, fmt.Sprint("clerk", i)), "ALICE")
	}
	w := newResumer(t, r)
	r.Do(&entry.RemoveContact{Holder: alice, Key: trusttest.Key("clerk0").Public()}, "clerk1")
	r.Do(addKey(alice, "new"), "clerk2")
	r.Do(rename(alice), "new")
	if flagged := w.withNoPast().flagged(t); len(flagged) > 0 || len(w.warnings) > 0 {
		t.Errorf("it flagged %v, and warned %q", flagged, w.warnings)
	}
}

func TestAKeyThatIsAddedWhileAWatchStartsCounts(t *testing.T) {
	r, alice, _, _ := aliceAndThief(t)
	addition := r.Change(addKey(alice, "clerk"), "ALICE")
	var add sync.Once
	replica := proxy(t, r.URL(), func(_ http.ResponseWriter, request *http.Request) bool {
		if strings.Contains(request.URL.RawQuery, "holdings") {
			add.Do(func() { r.Forge(addition, addition) })
		}
		return false
	})
	c, err := client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{replica}})
	logtest.Must(t, err)
	t.Cleanup(c.Close)
	w := &resumer{t: t, client: c, mirror: new(mirror).serve(t, r)}
	w.wantFlagged()
	r.Do(rename(alice), "clerk")
	w.wantFlagged()
}

func TestAWatchThatResumesFromItsIndexAloneNeedsNoPast(t *testing.T) {
	r, alice, _, _ := aliceAndThief(t)
	w := newResumer(t, r)
	w.position = Position{Next: w.position.Next}
	addClerk(r, alice, entry.RoleEdit)
	r.Do(rename(alice), "clerk")
	if flagged := w.withNoPast().flagged(t); len(flagged) > 0 || len(w.warnings) > 0 {
		t.Errorf("it flagged %v, and warned %q", flagged, w.warnings)
	}
}

func TestAnEnrolledKeyDoesNotCountThoughItsRemovalIsHidden(t *testing.T) {
	r, alice, _, now := aliceAndThief(t)
	r.Do(addKey(alice, "new"), "ALICE")
	r.Forge(r.Change(rename(alice), "new"), r.Change(&entry.RemoveContact{Holder: alice, Key: trusttest.Key("ALICE").Public()}, "new"))
	w := newResumer(t, r, entriesFrom(r, now.Next)...)
	w.position.Keys = ""
	w.wantFlagged(r.Do(rename(alice), "ALICE"))
}
