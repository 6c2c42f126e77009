package findings

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

func TestAVictimThatGotAForgedGiftAndThenSoldItsNumbersIsListed(t *testing.T) {
	thief, owner := sig.KeyFromSeed([32]byte{2}), sig.KeyFromSeed([32]byte{3})
	block := number.Single(number.ASN, number.From64(1))
	var l incidenttest.Log
	victim, fence := l.Enrol("VICTIM", owner), l.Enrol("FENCE", owner)
	buyer, next := l.Enrol("BUYER", owner), l.Enrol("NEXT", owner)
	move := func(from, to entry.HolderID) rules.Void {
		index, id := l.Add(&entry.Transfer{From: from, To: to, Range: block}, incidenttest.RegistrarsKey, owner)
		return rules.Void{Index: index, ID: id}
	}
	l.Add(&entry.AddNumbers{Range: block}, incidenttest.RegistrarsKey)
	move(entry.Pool, victim)
	l.Add(&entry.Transfer{From: entry.HolderID{1}, To: victim, Range: block}, thief)
	l.Ruling.Void = []rules.Void{move(victim, fence), move(fence, victim)}
	move(victim, buyer)
	move(buyer, next)

	result := l.Replay(t)
	f := findingsOf(result)
	f.AddHarms(result, nil, 0, l.Entry)
	if len(f.Harms) != 2 || f.Harms[0].Holder != victim || !f.Harms[0].Robbed || f.Harms[1].Holder != fence || f.Harms[1].Robbed || !f.Harms[1].Gained {
		t.Errorf("want only %s robbed, and %s to have gained, and got %+v", victim, fence, f.Harms)
	}
}
