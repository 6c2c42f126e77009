package findings_test

import (
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/testenv"
)

func TestAFloodOfLikeForgeriesHidesNoVictim(t *testing.T) {
	testenv.Slow(t)
	dir := t.TempDir()
	if err := findings.FloodedFindings(t).Write(dir); err != nil {
		t.Fatal(err)
	}
	f, err := findings.Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	var victims []string
	for _, victim := range explain.NewCase(f).Impact().Victims {
		outcome, _, _ := strings.Cut(victim.Outcome(), ";")
		victims = append(victims, victim.Handle+": "+outcome)
	}
	if want := []string{"VICTIM: 3 changes undone", "GIFTED: 2 changes undone"}; !slices.Equal(victims, want) {
		t.Errorf("the victims are %q, want %q", victims, want)
	}
	if len(f.Harms) != 2 {
		t.Errorf("the findings should keep nothing of the decoys, the fence or its buyer, and have %+v", f.Harms)
	}
}
