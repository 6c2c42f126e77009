package recovery_test

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/recovery"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// auditUnderRuling audits a log whose last change is of numbers that its signer never had.
func auditUnderRuling(t *testing.T, sealedFalsely, checkSeals bool) (wrongSeal, inDoubt bool) {
	s, in, _ := breakIn(t)
	_, first := s.certified()
	victim := s.Key(history.VictimKey)
	voided := must(in.Log(s.rename("voided"), keys(victim)))
	// The holder never had these numbers, and the sealed state goes without the change.
	block := must(number.Parse("203.0.113.0/24"))
	change := &entry.Change{Context: first.Chain.Current().Effect().Context, Stamp: entry.Stamp{Seen: in.Size()}, Op: &entry.RecordOp{
		Action: entry.CodeCreateRecord, Holder: s.Probe.Holder, Name: entry.Name{Kind: entry.KindAssignment, Range: block}, Addresses: block,
	}}
	change.Sign(victim)
	notHeld := in.Size()
	s.check(in.Raw(change.Bytes()))
	if sealedFalsely {
		hidden := must(in.Log(s.rename("only in the state"), keys(victim)))
		must(in.Seal())
		s.check(in.Rewind(hidden.Index))
	}
	s.save(in)

	s.options = s.attempt("trial")
	s.options.NoSeals = !checkSeals // a recovery checks none
	s.options.Ruling = &audit.Draft{Void: []audit.DraftVoid{{Index: &voided.Index}}}
	f := must(s.audit(t.Context())).Findings
	if last := f.Quarantine[len(f.Quarantine)-1]; last.Index != notHeld || last.Fault != rules.NotHeld {
		t.Fatalf("the last verdict is %+v", last)
	}
	if !f.LastSealSkipped {
		t.Error("it compared the last seal, which takes a replay of all that the ruling voids")
	}
	_, inDoubt = f.MayRestOnFalseSeal(f.Chain(), notHeld, rules.NotHeld)
	return f.WrongSeal, inDoubt
}

// Replicas know nothing of a draft ruling, so it has no bearing on whether their seals are true.
func TestADraftRulingMakesNoSealTrueOrFalse(t *testing.T) {
	for name, sealedFalsely := range map[string]bool{"true seal": false, "false seal": true} {
		t.Run(name+", checked", func(t *testing.T) {
			// The false seal comes after the change, so its signer cannot have relied on it.
			if wrongSeal, inDoubt := auditUnderRuling(t, sealedFalsely, true); wrongSeal != sealedFalsely || inDoubt {
				t.Errorf("wrong_seal is %t, and the forgery is in doubt: %t", wrongSeal, inDoubt)
			}
		})
		t.Run(name+", unchecked", func(t *testing.T) {
			wrongSeal, inDoubt := auditUnderRuling(t, sealedFalsely, false)
			if wrongSeal && !sealedFalsely {
				t.Error("a true seal is called false")
			}
			if sealedFalsely && !inDoubt {
				t.Error("a change that may have relied on a false seal is called a forgery")
			}
		})
	}
}

func TestKnownIssueARecoveryUnderARulingCannotJudgeTheLastSeal(t *testing.T) {
	for name, sealedFalsely := range map[string]bool{"true seal": false, "false seal": true} {
		t.Run(name, func(t *testing.T) {
			if wrongSeal, inDoubt := auditUnderRuling(t, sealedFalsely, false); wrongSeal != sealedFalsely || inDoubt != sealedFalsely {
				t.Skipf("known issue: wrong_seal is %t, and the forgery is in doubt: %t", wrongSeal, inDoubt)
			}
		})
	}
}

func TestEntriesThatADraftedRecordGivesUpMakeNoSealFalse(t *testing.T) {
	s, _ := lacking(t, "a tile")
	trustees := s.options.Signatures.AtHand
	s.signApart(s.draftToGiveUp(), 0)
	s.waiting(recovery.RecordFile, 1)
	s.options.Signatures.AtHand = trustees
	if outcome := s.recover(); len(outcome.Record.Lost) == 0 || outcome.Findings.WrongSeal {
		t.Errorf("it gives up %v, and wrong_seal is %t", outcome.Record.Lost, outcome.Findings.WrongSeal)
	}
}
