package watch

import (
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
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

func TestAKeyThatAnIntruderAddsDoesNotCountWhenThePastCannotBeRead(t *testing.T) {
	r := servertest.New(t)
	alice, thief := enrolPair(r), r.Member("THIEF", "10.2.0.0/16")
	w := newResumer(t, r)
	w.position.Keys = withoutRoster(w.position.Keys)
	r.Forge(r.Change(&entry.SetThreshold{Holder: alice, Role: entry.RoleManage, Need: 1}, "ALICE", "clerk"), r.Change(rename(thief), "THIEF"))
	r.Do(addKey(alice, "intruder"), "clerk")
	theft := r.Do(&entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")}, "clerk", "intruder", "THIEF", "registrar")
	r.Do(&entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.6.0/24")}, "ALICE", "clerk", "THIEF", "registrar")
	if got := w.withNoPast().flagged(t); !slices.Equal(got, []entry.ID{theft}) {
		t.Errorf("it flagged %v, want the theft", got)
	}
}

func rename(holder entry.HolderID) entry.Op {
	return &entry.SetFields{Holder: holder, Fields: entry.Fields{}.With("descr", "New")}
}

func TestARemovedKeyDoesNotCountWhenThePastCannotBeRead(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	addClerk(r, alice, entry.AllRoles)
	w := newResumer(t, r)
	w.position.Keys = withoutRoster(w.position.Keys)
	// The list keeps the key, and shows a threshold that its removal does not meet.
	r.Forge(r.Change(&entry.SetThreshold{Holder: alice, Role: entry.RoleManage, Need: 2}, "ALICE"),
		r.Change(&entry.RemoveContact{Holder: alice, Key: trusttest.Key("clerk").Public()}, "ALICE"))
	theft := r.Do(&entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")}, "clerk", "THIEF", "registrar")
	r.Do(&entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.6.0/24")}, "ALICE", "THIEF", "registrar")
	if got := w.withNoPast().flagged(t); !slices.Equal(got, []entry.ID{theft}) {
		t.Errorf("it flagged %v, want the theft", got)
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
	w.wantFlagged(r.Do(&entry.SetFields{Holder: alice, Fields: entry.Fields{}.With("descr", "Bad")}, "intruder"))
}

func TestAHistoryDoesNotGiveBackAKeyThatTheBelievedListLacks(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	addClerk(r, alice, entry.AllRoles)
	removal := uint64(r.View().Tree.N)
	r.Do(&entry.RemoveContact{Holder: alice, Key: trusttest.Key("clerk").Public()}, "ALICE")
	old := r.Change(addKey(alice, "spare"), "ALICE")
	r.Forge(old, old)
	w := newResumer(t, r, removal)
	r.Forge(r.Change(rename(thief), "THIEF"), old)
	sale := &entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")}
	theft := r.Change(sale, "clerk", "THIEF", "registrar")
	r.Forge(theft, theft)
	r.Do(sale, "spare", "THIEF", "registrar")
	w.wantFlagged(theft.ID())
}

func TestAPositionsKeysDoNotOutlastARecoveryThatUndoesThem(t *testing.T) {
	for _, hidden := range []bool{false, true} {
		r, alice, thief, _ := aliceAndThief(t)
		addClerk(r, alice, entry.AllRoles)
		var verdicts []verdict.Verdict
		for _, op := range []entry.Op{addKey(alice, "intruder"), &entry.RemoveContact{Holder: alice, Key: trusttest.Key("clerk").Public()}} {
			index := uint64(r.View().Tree.N)
			verdicts = append(verdicts, verdict.Verdict{Index: index, ID: r.Do(op, "ALICE"), Class: verdict.Voided, Fault: rules.Voided})
		}
		w := newResumer(t, r)
		if hidden {
			w = newResumer(t, r, verdicts[0].Index)
		}
		w.recover(r, verdicts...)
		theft := r.Do(&entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")}, "intruder", "THIEF", "registrar")
		if hidden {
			if flagged, _ := w.run(); !slices.Contains(flagged, theft) {
				t.Errorf("with the addition hidden it flagged %v", flagged)
			}
			continue
		}
		edit := r.Change(rename(alice), "clerk")
		r.Forge(edit, edit)
		w.wantFlagged(theft)
	}
}
