package findings

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// FloodedFindings are those of thefts from VICTIM and GIFTED, and of FENCE's sale to BUYER, which all follow a flood of like forgeries.
func FloodedFindings(t *testing.T) *Findings {
	thief, owner, buyer := sig.KeyFromSeed([32]byte{2}), sig.KeyFromSeed([32]byte{3}), sig.KeyFromSeed([32]byte{4})
	block := func(n uint64) number.Range { return number.Single(number.ASN, number.From64(n)) }
	var l incidenttest.Log
	fence, victim, innocent := l.Enrol("FENCE", thief), l.Enrol("VICTIM", owner), l.Enrol("BUYER", buyer)
	for n := range uint64(3) {
		l.Add(&entry.AddNumbers{Range: block(n)}, incidenttest.RegistrarsKey)
		l.Add(&entry.Transfer{From: entry.Pool, To: victim, Range: block(n)}, incidenttest.RegistrarsKey, owner)
	}
	gifted := l.Enrol("GIFTED", owner)
	l.Add(&entry.AddNumbers{Range: block(3)}, incidenttest.RegistrarsKey)
	l.Add(&entry.Transfer{From: entry.Pool, To: gifted, Range: block(3)}, incidenttest.RegistrarsKey, owner)
	// One decoy can be logged any number of times. It names holders that do not exist.
	l.Add(&entry.Transfer{From: entry.HolderID{1}, To: entry.HolderID{2}, Range: block(9)}, thief)
	decoy := l.Entries[len(l.Entries)-1]
	for range verdict.MaxListed + 1000 {
		l.Entries = append(l.Entries, decoy)
	}
	l.Add(&entry.Transfer{From: victim, To: fence, Range: block(0)}, thief)
	second, _ := l.Add(&entry.Transfer{From: victim, To: fence, Range: block(1)}, thief)
	l.Add(&entry.Transfer{From: victim, To: fence, Range: block(2)}, thief)
	l.Add(&entry.Transfer{From: fence, To: innocent, Range: block(2)}, thief, buyer, incidenttest.RegistrarsKey)
	// A forged gift of its own block comes before the theft from GIFTED.
	l.Add(&entry.Transfer{From: entry.HolderID{1}, To: gifted, Range: block(3)}, thief)
	l.Add(&entry.Transfer{From: gifted, To: fence, Range: block(3)}, thief)

	result := l.Replay(t)
	f := findingsOf(result)
	f.AddHarms(result, nil, 0, l.Entry)
	if len(f.Quarantine) > verdict.MaxListed || f.Unlisted+len(f.Quarantine) != f.Quarantined || f.Skipped(second) == nil {
		t.Fatalf("of %d verdicts, %d are listed and %d are not", f.Quarantined, len(f.Quarantine), f.Unlisted)
	}
	return f
}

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
	if len(f.Harms) != 1 || f.Harms[0].Holder != victim || !f.Harms[0].Robbed {
		t.Errorf("want only the victim, %s, and got %+v", victim, f.Harms)
	}
}
