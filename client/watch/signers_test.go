package watch

import (
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/logtest"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

func addKey(holder entry.HolderID, name string) *entry.AddContact {
	return &entry.AddContact{Holder: holder, Contact: entry.Contact{Key: trusttest.Key(name).Public(), Roles: entry.AllRoles}}
}

// enrolPair enrols ALICE with two keys, which must both sign.
func enrolPair(r *servertest.Registry) entry.HolderID {
	setup := entry.Setup{TransferThreshold: 2, ManageThreshold: 2}
	setup.Contacts = []entry.Contact{addKey(entry.Pool, "ALICE").Contact, addKey(entry.Pool, "clerk").Contact}
	slices.SortFunc(setup.Contacts, func(a, b entry.Contact) int { return slices.Compare(a.Key[:], b.Key[:]) })
	alice := r.Do(&entry.Enrol{Fields: entry.Fields{}.With(entry.FieldHandle, "ALICE"), Setup: setup}, "ALICE", "clerk", "registrar")
	r.Do(&entry.Transfer{From: entry.Pool, To: alice, Range: servertest.Range("10.1.0.0/16")}, "ALICE", "clerk", "registrar")
	return alice
}

// forgeKey has one of the pair lower the manage threshold, and add the intruder's key.
func forgeKey(r *servertest.Registry, alice entry.HolderID) {
	for _, op := range []entry.Op{&entry.SetThreshold{Holder: alice, Role: entry.RoleManage, Need: 1}, addKey(alice, "intruder")} {
		r.Forge(r.Change(op, "ALICE", "clerk"), r.Change(op, "clerk"))
	}
}

// marked reports whether k flags each change, as the next entries of r's log.
func marked(t *testing.T, w *resumer, r *servertest.Registry, k *contacts, changes ...*entry.Change) (foreign []bool) {
	var events []Event
	for i, change := range changes {
		e, _ := (&subject{id: k.holder}).see(r.View().Chain, uint64(r.View().Tree.N)+uint64(i), change.Bytes())
		events = append(events, e)
	}
	_ = k.mark(t.Context(), w.client, r.View().Chain, events)
	for _, e := range events {
		foreign = append(foreign, e.Foreign)
	}
	return foreign
}

func TestAKeyThatAnIntruderAddsDoesNotCountWhenTheHistoryFails(t *testing.T) {
	r := servertest.New(t)
	alice, thief := enrolPair(r), r.Member("THIEF", "10.2.0.0/16")
	w := newResumer(t, r)
	listed, err := w.client.Holder(t.Context(), "ALICE")
	logtest.Must(t, err)
	listed.ManageThreshold = 1
	k := newContacts(t.Context(), w.client, listed, w.position.Next, true, w.position.Keys)
	w.noHistories.Store(true)
	sale := &entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")}
	got := marked(t, w, r, k, r.Change(addKey(alice, "intruder"), "clerk"), r.Change(sale, "clerk", "intruder"), r.Change(sale, "ALICE", "clerk"))
	if !got[1] || got[2] {
		t.Errorf("of the addition, the theft and the sale it flagged %v", got)
	}
}

func TestARemovedKeyDoesNotCountWhenTheHistoryFails(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	addClerk(r, alice, entry.AllRoles)
	w := newResumer(t, r)
	listed, err := w.client.Holder(t.Context(), "ALICE")
	logtest.Must(t, err)
	k := newContacts(t.Context(), w.client, listed, w.position.Next, true, w.position.Keys)
	k.listed.ManageThreshold = 2 // as it is by the time of the watch
	k.now = nil
	w.noHistories.Store(true)
	sale := &entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")}
	removal := &entry.RemoveContact{Holder: alice, Key: trusttest.Key("clerk").Public()}
	if got := marked(t, w, r, k, r.Change(removal, "ALICE"), r.Change(sale, "clerk"), r.Change(sale, "ALICE")); !got[1] || got[2] {
		t.Errorf("of the removal, the theft and the sale it flagged %v", got)
	}
}

func TestAWatchOfTheWholeLogNeedsNoHistoryForItsKeys(t *testing.T) {
	r, alice, _, _ := aliceAndThief(t)
	replaceAlicesKey(r, alice)
	w := newResumer(t, r)
	w.position = Position{Next: 1}
	w.noHistories.Store(true)
	if w.flagged(); len(w.warnings) > 0 {
		t.Errorf("it warned %q", w.warnings)
	}
}

func TestAKeyThatAnIntruderAddedDoesNotCountInTheNextRun(t *testing.T) {
	r := servertest.New(t)
	alice := enrolPair(r)
	w := newResumer(t, r)
	forgeKey(r, alice)
	w.flagged()
	w.wantFlagged(r.Do(&entry.SetFields{Holder: alice, Fields: entry.Fields{}.With("name", "Bad")}, "intruder"))
}

func TestAHistoryDoesNotGiveBackAKeyThatTheBelievedListLacks(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	addClerk(r, alice, entry.AllRoles)
	removal := uint64(r.View().Tree.N)
	r.Do(&entry.RemoveContact{Holder: alice, Key: trusttest.Key("clerk").Public()}, "ALICE")
	old := r.Change(addKey(alice, "spare"), "ALICE")
	r.Forge(old, old)
	w := newResumer(t, r, removal)
	listed, err := w.client.Holder(t.Context(), "ALICE")
	logtest.Must(t, err)
	k := newContacts(t.Context(), w.client, listed, w.position.Next, false, "")
	sale := &entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")}
	if got := marked(t, w, r, k, old, r.Change(sale, "clerk"), r.Change(sale, "spare")); !got[1] || got[2] {
		t.Errorf("of the old change, the theft and the sale it flagged %v", got)
	}

	// The key is the holder's again if a recovery undoes its removal.
	k.steps = append(k.steps, Event{Index: removal, Verdict: new(verdict.Verdict), change: old})
	slices.SortFunc(k.steps, byIndex)
	r.Recover(nil)
	k.epochs = r.View().Chain.Effects()
	if !k.keyringAt(uint64(r.View().Tree.N)).Has([]sig.PublicKey{trusttest.Key("clerk").Public()}) {
		t.Error("the list outlasts the recovery")
	}
}
