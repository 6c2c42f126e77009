package recovery_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// underRuling examines a log whose last change is of numbers that its signer never had.
func underRuling(t *testing.T, sealedFalsely bool, examine func(*scene) *findings.Findings) (_ *findings.Findings, inDoubt bool) {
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
	s.options.Ruling = &ruling.Draft{Void: []ruling.DraftVoid{{Index: &voided.Index}}}
	f := examine(s)
	if last := f.Quarantine[len(f.Quarantine)-1]; last.Index != notHeld || last.Fault != rules.NotHeld {
		t.Fatalf("the last verdict is %+v", last)
	}
	_, inDoubt = f.MayRestOnFalseSeal(f.Chain().UpTo(f.Audited), notHeld, rules.NotHeld)
	return f, inDoubt
}

func auditWithoutSeals(s *scene) *findings.Findings {
	s.purpose = audit.BeforeFence
	return must(s.audit(s.Context())).Findings
}

// Replicas know nothing of a draft ruling, so it has no bearing on whether their seals are true.
func TestADraftRulingMakesNoSealTrueOrFalse(t *testing.T) {
	for name, sealedFalsely := range map[string]bool{"true seal": false, "false seal": true} {
		t.Run(name+", checked", func(t *testing.T) {
			f, inDoubt := underRuling(t, sealedFalsely, func(s *scene) *findings.Findings { return must(s.audit(s.Context())).Findings })
			// The false seal comes after the change, so its signer cannot have relied on it.
			if f.WrongSeal != sealedFalsely || inDoubt {
				t.Errorf("wrong_seal is %t, and the forgery is in doubt: %t", f.WrongSeal, inDoubt)
			}
		})
		for how, examine := range map[string]func(*scene) *findings.Findings{
			"unchecked":              auditWithoutSeals,
			"recovered":              recoverAndRead,
			"recovered after a stop": recoverAfterAStop,
		} {
			t.Run(name+", "+how, func(t *testing.T) {
				f, inDoubt := underRuling(t, sealedFalsely, examine)
				if f.WrongSeal != sealedFalsely || inDoubt != sealedFalsely || f.LastSealSkipped {
					t.Errorf("wrong_seal is %t, last_seal_skipped is %t, and the forgery is in doubt: %t", f.WrongSeal, f.LastSealSkipped, inDoubt)
				}
			})
		}
	}
}

func recoverAndRead(s *scene) *findings.Findings {
	s.recover()
	return must(findings.Read(s.options.Dir))
}

// recoverAfterAStop stops the first run as soon as writes can resume.
func recoverAfterAStop(s *scene) *findings.Findings {
	ctx, stop := context.WithCancel(s.Context())
	defer stop()
	s.onLog(func(line string) {
		if strings.Contains(line, "replicas can start from") {
			stop()
		}
	})
	if _, err := recovery.Run(ctx, s.options); !errors.Is(err, context.Canceled) || !archive.Exists(s.seed()) {
		s.Fatalf("the stopped run ended with %v, and left a seed: %t", err, archive.Exists(s.seed()))
	}
	return recoverAndRead(s)
}

func TestAReplayWithoutTheRulingThatCostsTooMuchAccusesNobody(t *testing.T) {
	f, inDoubt := underRuling(t, false, func(s *scene) *findings.Findings {
		s.options.Allowance = new(replay.Cost)
		return auditWithoutSeals(s)
	})
	if f.WrongSeal || !f.LastSealSkipped || !inDoubt {
		t.Errorf("wrong_seal is %t, last_seal_skipped is %t, and the forgery is in doubt: %t", f.WrongSeal, f.LastSealSkipped, inDoubt)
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
