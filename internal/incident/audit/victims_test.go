package audit

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// FloodedFindings are those of thefts from VICTIM and GIFTED, and of FENCE's sale to BUYER, which all follow a flood of like forgeries.
func FloodedFindings(t *testing.T) *Findings {
	thief, owner, buyer := sig.KeyFromSeed([32]byte{2}), sig.KeyFromSeed([32]byte{3}), sig.KeyFromSeed([32]byte{4})
	block := func(n uint64) number.Range { return number.Single(number.ASN, number.From64(n)) }
	var l testLog
	fence, victim, innocent := l.enrol("FENCE", thief), l.enrol("VICTIM", owner), l.enrol("BUYER", buyer)
	for n := range uint64(3) {
		l.add(&entry.AddNumbers{Range: block(n)}, registrarsKey)
		l.add(&entry.Transfer{From: entry.Pool, To: victim, Range: block(n)}, registrarsKey, owner)
	}
	gifted := l.enrol("GIFTED", owner)
	l.add(&entry.AddNumbers{Range: block(3)}, registrarsKey)
	l.add(&entry.Transfer{From: entry.Pool, To: gifted, Range: block(3)}, registrarsKey, owner)
	// One decoy can be logged any number of times. It names holders that do not exist.
	l.add(&entry.Transfer{From: entry.HolderID{1}, To: entry.HolderID{2}, Range: block(9)}, thief)
	decoy := l.entries[len(l.entries)-1]
	for range verdict.MaxListed + 1000 {
		l.entries = append(l.entries, decoy)
	}
	l.add(&entry.Transfer{From: victim, To: fence, Range: block(0)}, thief)
	second, _ := l.add(&entry.Transfer{From: victim, To: fence, Range: block(1)}, thief)
	l.add(&entry.Transfer{From: victim, To: fence, Range: block(2)}, thief)
	l.add(&entry.Transfer{From: fence, To: innocent, Range: block(2)}, thief, buyer, registrarsKey)
	// A forged gift of its own block comes before the theft from GIFTED.
	l.add(&entry.Transfer{From: entry.HolderID{1}, To: gifted, Range: block(3)}, thief)
	l.add(&entry.Transfer{From: gifted, To: fence, Range: block(3)}, thief)

	result := l.replay(t)
	f := findingsOf(result)
	f.addHarms(result, nil, 0, l.entry)
	if len(f.Quarantine) > verdict.MaxListed || f.Unlisted+len(f.Quarantine) != f.Quarantined || f.Skipped(second) == nil {
		t.Fatalf("of %d verdicts, %d are listed and %d are not", f.Quarantined, len(f.Quarantine), f.Unlisted)
	}
	return f
}

func (l *testLog) entry(index uint64) []byte { return l.entries[index] }

func TestAVictimThatGotAForgedGiftAndThenSoldItsNumbersIsListed(t *testing.T) {
	thief, owner := sig.KeyFromSeed([32]byte{2}), sig.KeyFromSeed([32]byte{3})
	block := number.Single(number.ASN, number.From64(1))
	var l testLog
	victim, fence := l.enrol("VICTIM", owner), l.enrol("FENCE", owner)
	buyer, next := l.enrol("BUYER", owner), l.enrol("NEXT", owner)
	move := func(from, to entry.HolderID) rules.Void {
		index, id := l.add(&entry.Transfer{From: from, To: to, Range: block}, registrarsKey, owner)
		return rules.Void{Index: index, ID: id}
	}
	l.add(&entry.AddNumbers{Range: block}, registrarsKey)
	move(entry.Pool, victim)
	l.add(&entry.Transfer{From: entry.HolderID{1}, To: victim, Range: block}, thief)
	l.ruling.Void = []rules.Void{move(victim, fence), move(fence, victim)}
	move(victim, buyer)
	move(buyer, next)

	result := l.replay(t)
	f := findingsOf(result)
	f.addHarms(result, nil, 0, l.entry)
	if len(f.Harms) != 1 || f.Harms[0].Holder != victim || !f.Harms[0].Robbed {
		t.Errorf("want only the victim, %s, and got %+v", victim, f.Harms)
	}
}
