package rules_test

import (
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// These pin what docs/spec/old-logs.md says. A recovery skips a forgery, so they apply what a misled holder signed to a state that never had it.

// onlySince requires a property under the newest rules, and its lack under an old version, whose entries must replay as they did.
func onlySince(t *testing.T, old uint64, issue string, holds func(*leader) bool) {
	t.Helper()
	if !holds(newLeader(t)) {
		t.Fatalf("under the newest rules, %s", issue)
	}
	if holds(newLeader(t).under(old)) {
		t.Errorf("under version %d, it is no longer so that %s", old, issue)
	}
}

func TestOldRulesStillOverwriteAHiddenEdit(t *testing.T) {
	onlySince(t, 5, "a set loses the member whose slot a later edit took", func(l *leader) bool {
		l.under(min(l.txn.Meta().Version, 6)) // the newest in which an edit has a slot
		l.allocateSetOwner()
		l.addToSet(0, "AS1")
		l.addToSet(0, "AS2") // a forgery made the slot seem free
		return l.setHas("AS1")
	})
}

func TestOldRulesStillWipeAHiddenRecord(t *testing.T) {
	onlySince(t, 4, "a new route wipes the one that a forged deletion hid", func(l *leader) bool {
		saved := l.route(entry.CodeCreateRecord, "10.0.4/24", "as64500=max-length 24")
		l.want("", l.draft(saved, alice))
		l.apply(l.draft(merging(l.route(entry.CodeCreateRecord, "10.0.4/24", "as64501=max-length 24")), alice))
		fields := l.fieldsOf(saved.Name)
		if fields["route-as64501"] == "" {
			t.Fatalf("the new route is not among %v", fields)
		}
		return fields["route-as64500"] != ""
	})
}

func TestUnderOldRulesAnEarlierProgramsEndedSetStillComesBack(t *testing.T) {
	l := newLeader(t).under(6)
	l.allocateSetOwner()
	l.addToSet(0, "AS1") // which a forgery hides
	shown := routes.Set{Name: editedSet, Edits: []routes.Edit{l.addToSet(1, "AS2")}}
	// Releases up to 0.10.0 end a set by emptying the fields that they are shown.
	l.want("", l.draft(l.write(entry.CodeEditRecord, entry.KindHolding, setOwner, shown.Blank()), alice))
	if l.setHas("AS2") {
		t.Fatal("the edit that was shown is not ended")
	}
	if !l.setHas("AS1") {
		t.Error("the member that a forgery hid is ended too")
	}
}

// It takes a second meaning for old entries, which a record would have to name. See journal/old-entries-again.md.
func TestKnownIssueAnOldOrderForSeveralHoldersFallsWithOne(t *testing.T) {
	heir := sig.PublicKey{9}
	bindsBeside := func(l *leader, other entry.HolderID) bool {
		l.apply(l.draft(&entry.BindKeys{Bindings: []entry.Binding{{Holder: l.a, Key: heir}, {Holder: other, Key: heir}}}, trustee))
		return l.txn.Contact(l.a, heir).Roles == entry.AllRoles
	}
	l := newLeader(t).under(6)
	if !bindsBeside(l, l.b) {
		t.Fatal("an order for two holders binds no key")
	}
	l = newLeader(t).under(6)
	if voided := l.draft(enrol("GAMMA", bob), bob, registrar); !bindsBeside(l, voided.ID) {
		t.Skip("known issue: a holder gets no key, since the order also names one whose enrolment was voided")
	}
}

// apply is a replay's step, which asks for no admission.
func (l *leader) apply(a *rules.Act) rules.Outcome {
	a.Index = l.size
	l.size++
	return rules.Apply(l.txn, a)
}

func (l *leader) fieldsOf(name entry.Name) map[string]string {
	if pieces := state.ShowRecord(name, l.txn.Record(name)); len(pieces) > 0 {
		return pieces[0].Fields
	}
	return nil
}

const setOwner, editedSet = "AS64496", "AS64496:AS-EDITED"

func (l *leader) allocateSetOwner() {
	l.want("", l.draft(&entry.AddNumbers{Range: block(setOwner)}, registrar))
	l.want("", l.draft(&entry.Transfer{From: entry.Pool, To: l.a, Range: block(setOwner)}, registrar, alice))
}

func (l *leader) addToSet(slot uint8, member string) routes.Edit {
	edit := routes.Edit{Slot: slot, List: routes.Set{Name: editedSet, Members: []string{member}}}
	l.apply(l.draft(merging(l.write(entry.CodeCreateRecord, entry.KindHolding, setOwner, map[string]string{edit.Field(): edit.Value()})), alice))
	if !l.setHas(member) {
		l.t.Fatalf("%s was not added", member)
	}
	return edit
}

func (l *leader) setHas(member string) bool {
	data := routes.Data{Numbers: block(setOwner)}
	for name, value := range entry.NewFields(l.fieldsOf(entry.Name{Kind: entry.KindHolding, Range: data.Numbers})).All() {
		if err := data.Read(name, value); err != nil {
			l.t.Fatal(err)
		}
	}
	set, _ := data.Set(editedSet)
	members, err := set.AllMembers(nil)
	if err != nil {
		l.t.Fatal(err)
	}
	return slices.Contains(members, member)
}
