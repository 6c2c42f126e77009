package explain

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// floodedFindings are those of thefts from VICTIM and GIFTED, and of FENCE's sale to BUYER, which all follow a flood of like forgeries.
func floodedFindings(t *testing.T) *findings.Findings {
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
	f := new(findings.Findings)
	f.Version, f.Classes, f.Head.Size = findings.Version, map[verdict.Class]int{}, result.Size
	f.AddReplay(result, 0)
	f.AddHarms(result, nil, 0, l.Entry)
	if len(f.Quarantine) > verdict.MaxListed || f.Unlisted+len(f.Quarantine) != f.Quarantined || f.Skipped(second) == nil {
		t.Fatalf("of %d verdicts, %d are listed and %d are not", f.Quarantined, len(f.Quarantine), f.Unlisted)
	}
	return f
}

func TestAFloodOfLikeForgeriesHidesNoVictim(t *testing.T) {
	testenv.Slow(t)
	dir := t.TempDir()
	if err := floodedFindings(t).Write(dir); err != nil {
		t.Fatal(err)
	}
	f, err := findings.Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	var victims []string
	for _, victim := range NewCase(f).Impact().Victims {
		outcome, _, _ := strings.Cut(victim.Outcome(), ";")
		victims = append(victims, victim.Handle+": "+outcome)
	}
	if want := []string{"VICTIM: 3 changes undone", "GIFTED: 2 changes undone"}; !slices.Equal(victims, want) {
		t.Errorf("the victims are %q, want %q", victims, want)
	}
	var harms []string
	for _, harm := range f.Harms {
		harms = append(harms, fmt.Sprintf("%s robbed: %t", f.Holders[harm.Holder].Handle, harm.Robbed))
	}
	slices.Sort(harms)
	if want := []string{"BUYER robbed: false", "FENCE robbed: false", "GIFTED robbed: true", "VICTIM robbed: true"}; !slices.Equal(harms, want) {
		t.Errorf("the findings should keep nothing of the decoys, and have %q, want %q", harms, want)
	}
}
