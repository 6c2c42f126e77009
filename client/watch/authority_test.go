package watch

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
)

func addClerk(r *servertest.Registry, alice entry.HolderID, roles entry.Roles) {
	r.Do(&entry.AddContact{Holder: alice, Contact: entry.Contact{Key: trusttest.Key("clerk").Public(), Roles: roles}}, "ALICE")
}

// weakClerks give ALICE a key that cannot sell alone, and return the change that would let it.
var weakClerks = map[string]func(*servertest.Registry, entry.HolderID) entry.Op{
	"the edit role": func(r *servertest.Registry, alice entry.HolderID) entry.Op {
		addClerk(r, alice, entry.RoleEdit)
		return &entry.SetRole{Holder: alice, Key: trusttest.Key("clerk").Public(), Role: entry.RoleTransfer, Grant: true}
	},
	"one of two": func(r *servertest.Registry, alice entry.HolderID) entry.Op {
		addClerk(r, alice, entry.RoleTransfer)
		r.Do(&entry.SetThreshold{Holder: alice, Role: entry.RoleTransfer, Need: 2}, "ALICE")
		return &entry.SetThreshold{Holder: alice, Role: entry.RoleTransfer, Need: 1}
	},
}

func TestASaleByAContactThatCannotSellIsATheft(t *testing.T) {
	for name, weaken := range weakClerks {
		for _, when := range []string{"read", "before the position", "before the position, and the list is altered"} {
			t.Run(name+"/"+when, func(t *testing.T) {
				t.Parallel()
				r, alice, thief, _ := aliceAndThief(t)
				fence := r.Member("FENCE", "10.3.0.0/16")
				w, op := newResumer(t, r), &entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")}
				strengthen := weaken(r, alice)
				if when != "read" {
					w.wantFlagged()
				}
				if when == "before the position, and the list is altered" {
					r.Forge(r.Change(strengthen, "ALICE"), r.Change(&entry.SetFields{Holder: thief, Fields: entry.Fields{}.With("descr", "nothing")}, "THIEF"))
					w.wantFlagged() // which must not pass the altered list on
				}
				sale := r.Change(op, "clerk", "THIEF", "registrar")
				r.Forge(r.Change(op, "ALICE", "clerk", "THIEF"), sale)
				w.wantFlagged(sale.ID(), r.Do(&entry.Transfer{From: thief, To: fence, Range: op.Range}, "THIEF", "FENCE", "registrar"))
				if w.position.Stolen != op.Range.String() {
					t.Errorf("it stopped at %s", w.position)
				}
			})
		}
	}
}

func TestASaleByEnoughContactsIsNoTheft(t *testing.T) {
	for name, keepKeys := range map[string]bool{"the position has keys": true, "the position has none": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, alice, buyer, _ := aliceAndThief(t)
			weakClerks["one of two"](r, alice)
			w := newResumer(t, r)
			if !keepKeys {
				w.position.Keys = ""
			}
			r.Do(&entry.Transfer{From: alice, To: buyer, Range: servertest.Range("10.1.0.0/17")}, "ALICE", "clerk", "THIEF", "registrar")
			r.Do(&entry.Transfer{From: alice, To: buyer, Range: servertest.Range("10.1.128.0/18")}, "clerk", "THIEF", "trustee-0", "trustee-1", "trustee-2")
			w.wantFlagged()
			if w.position.Held != "10.1.192.0/18" || w.position.Stolen != "" || len(w.warnings) > 0 {
				t.Errorf("it warned %q, and stopped at %s", w.warnings, w.position)
			}
		})
	}
}

func TestAHiddenThresholdDoesNotPassASaleByTooFew(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	lower := weakClerks["one of two"](r, alice)
	raised, stopped := uint64(r.View().Tree.N)-2, newResumer(t, r).position
	w := newResumer(t, r, raised)
	sale := r.Change(&entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")}, "clerk", "THIEF", "registrar")
	r.Forge(r.Change(lower, "ALICE"), sale)
	for _, keys := range []string{stopped.Keys, withoutRoster(stopped.Keys), ""} {
		w.position = stopped
		w.position.Keys = keys
		w.wantFlagged(sale.ID())
	}
}

func TestAKeyDoesNotComeBackWhenItsHiddenAdditionIsLoggedAgain(t *testing.T) {
	r, alice, thief, now := aliceAndThief(t)
	addition := r.Change(addKey(alice, "clerk"), "ALICE")
	r.Forge(addition, addition)
	r.Do(&entry.RemoveContact{Holder: alice, Key: trusttest.Key("clerk").Public()}, "ALICE")
	w := newResumer(t, r, entriesFrom(r, now.Next)...)
	r.Forge(r.Change(addKey(alice, "clerk"), "ALICE"), addition)
	w.wantFlagged(r.Do(&entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")}, "clerk", "THIEF", "registrar"))
}
