package ruling

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

func TestAnUnlistedForgeryThatOnlyTheLogWithoutTheRulingProvesIsMarked(t *testing.T) {
	var l incidenttest.Log
	owner, former := sig.KeyFromSeed([32]byte{2}), sig.KeyFromSeed([32]byte{3})
	victim := l.Enrol("VICTIM", owner)
	l.Add(&entry.AddContact{Holder: victim, Contact: entry.Contact{Key: former.Public(), Roles: entry.AllRoles}}, owner)
	removal, _ := l.Add(&entry.RemoveContact{Holder: victim, Key: former.Public()}, owner)
	edit := &entry.SetFields{Holder: victim, Fields: entry.Fields{}.With("remarks", "edited")}
	for range 5 {
		l.Add(edit, owner)
	}
	forgery, id := l.Add(edit, former)
	unruled := l.Replay(t)
	l.Ruling = rules.Ruling{Stolen: []rules.Theft{{Key: owner.Public(), From: removal}}, Void: []rules.Void{{Index: forgery, ID: id}}}
	f := &findings.Findings{MostListed: 2}
	f.Classes = map[verdict.Class]int{}
	f.AddReplay(l.Replay(t), 0)
	markProven(f, unruled.Ledger)
	if c := f.Skipped(forgery); f.Unlisted == 0 || f.Forged != 1 || c.Forged != rules.NoAuthority {
		t.Errorf("with %d unlisted, %d are proven forgeries, and the one is %s", f.Unlisted, f.Forged, c.Describe())
	}
}
