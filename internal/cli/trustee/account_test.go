package trustee

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/explain/explaintest"
	"meridian.example/cadastre/sig"
)

func TestAFloodDoesNotSilenceTheWarningThatTheRegistrarsKeyForged(t *testing.T) {
	s := explaintest.New(t)
	victim, thief := s.Member("VICTIM", "10.1.0.0/16"), s.Enrol("THIEF")
	for range 5 {
		s.Do(&entry.Transfer{From: entry.HolderID{1}, To: entry.HolderID{2}, Range: s.Block("10.9.0.0/24")}, sig.GenerateKey())
	}
	forgery := s.Sell(victim.With(thief.Key), thief, "10.1.0.0/24")
	s.MostListed = 2
	c, _, _ := s.Audit()
	screen := describeEffect(c.Findings)
	for _, want := range []string{fmt.Sprint("signed the forgery at entry ", forgery), "Gained by a forged or voided change (1):\n  \"THIEF\""} {
		if !strings.Contains(screen, want) {
			t.Errorf("the screen lacks %q:\n%s", want, screen)
		}
	}
}
