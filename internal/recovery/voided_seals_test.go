package recovery_test

import (
	"testing"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/intruder"
)

// voidingAWideChange has a draft that voids a change for which the allowance is too small.
func voidingAWideChange(t *testing.T) (s *scene, wide uint64) {
	s = givenUp(t, func(r revival) uint64 {
		wide = r.wide()
		return wide
	})
	s.options.Allowance, s.options.Ruling.ReviveUntried = noWideChange, true
	return s, wide
}

func TestSealsThatADraftMakesTooCostlyAreLeftToALaterAudit(t *testing.T) {
	s, wide := voidingAWideChange(t)
	if f := must(s.audit(t.Context())).Findings; f.Seals.Checked.Size != wide || f.Seals.Unknowable > 0 || f.WrongSeal || !f.LastSealSkipped {
		t.Fatalf("entry %d costs too much, and the seals are %+v; wrong_seal is %t, last_seal_skipped is %t", wide, f.Seals, f.WrongSeal, f.LastSealSkipped)
	}
	// The intruder's seal goes without that change.
	s.options.Ruling = nil
	if f := must(s.audit(t.Context())).Findings; f.Seals.Checked != f.Head || f.Seals.Unknowable > 0 || !f.WrongSeal {
		t.Errorf("without the draft the seals are %+v, and wrong_seal is %t", f.Seals, f.WrongSeal)
	}
}

func TestCostlyVoidedChangesLeaveOnlyTheSealsOfTheirOwnEpochUnchecked(t *testing.T) {
	s, wide := voidingAWideChange(t)
	outcome := s.recover()
	chain := outcome.Verified.Chain.WithAddresses(s.chain.Addresses())
	for _, c := range chain.Current().Config.Cosigners() {
		s.check(s.options.Client.OpenEpoch(t.Context(), c, chain))
	}
	replica := t.TempDir()
	s.check(must(archive.Open(replica, archive.Options{Trust: s.chain, Seed: s.seed()})).Close())
	in := must(intruder.Break(replica, chain, s.options.LogKey))
	defer in.Close()
	hidden := must(in.Log(s.rename("only in the state"), keys(s.Key(history.VictimKey))))
	must(in.Seal())
	s.check(in.Rewind(hidden.Index))
	s.save(in)

	s.options = s.attempt("third")
	s.options.Allowance = noWideChange
	closed := outcome.Record.Head.Size
	for _, how := range []string{"afresh", "again"} {
		f := must(s.audit(t.Context())).Findings
		if costly := f.Seals.TooCostly; len(costly) != 1 || costly[0].First != wide || costly[0].End != closed || f.Seals.Unknowable != closed-wide {
			t.Errorf("%s: those from %d up to %d cannot be checked, and the seals are %+v", how, wide, closed, f.Seals)
		}
		if f.Seals.Checked != f.Head || !f.WrongSeal || f.FirstFalseSeal(wide) != f.Head.Size-1 {
			t.Errorf("%s: only the last of %d entries is a false seal, and the seals are %+v", how, f.Head.Size, f.Seals)
		}
	}
	if f := must(audit.ReadFindings(s.options.Dir)); len(f.Seals.TooCostly) != 1 {
		t.Errorf("the written findings have %+v", f.Seals)
	}
}
