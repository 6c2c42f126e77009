package trustee

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/explain/explaintest"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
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

func TestFromABaseARecordWithNoRulingIsStillWarnedOf(t *testing.T) {
	f := new(findings.Findings)
	f.Base, f.ReviewableBeforeBase = &trust.SignedBase{BaseID: trust.BaseID{Size: 50}}, 39
	for after, want := range map[uint64]string{0: "It keeps 39 actions", 4: "It keeps 43 actions"} {
		var screen strings.Builder
		f.Reviewable = after
		writeUnruled(&screen, f, &trust.Record{KeptIrregular: 1})
		for _, want := range []string{want, "39 lie before the base", "1 irregular change that this check did not find"} {
			if !strings.Contains(screen.String(), want) {
				t.Errorf("the screen lacks %q:\n%s", want, screen.String())
			}
		}
	}
}
