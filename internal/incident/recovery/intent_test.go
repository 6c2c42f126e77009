package recovery_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
)

// barring returns a ruling on a key that the log never names. Unless it says so, it is refused.
func (s *scene) barring(name string, isUsable bool) *ruling.Draft {
	return &ruling.Draft{Stolen: []ruling.DraftTheft{{Key: s.Key(name).Public(), From: &s.Head.Size, Unused: isUsable}}}
}

// ruleInstead gives a ruling, and takes back by name whatever it loses.
func (s *scene) ruleInstead(draft *ruling.Draft) {
	s.options.Ruling, s.options.TakeBack = draft, must(audit.ReadTriedRuling(s.options.Dir, false)).LostBy(*draft, nil).Names()
}

// copyOfDraft returns the present draft, signed by one trustee.
func (s *scene) copyOfDraft() trust.Statement {
	signed := must(trust.ParseStatement(must(os.ReadFile(s.file(recovery.RecordFile)))))
	signed.Sign(s.Key("trustee4"))
	return signed
}

func (s *scene) asksForRuling() {
	s.Helper()
	if _, err := recovery.Run(s.Context(), s.options); err == nil || !strings.Contains(err.Error(), "--ruling") {
		s.Fatalf("want it to ask for the ruling, got: %v", err)
	}
}

func TestARecoveryThatIsResumedAtItsFenceAsksForItsRuling(t *testing.T) {
	s := startOnMirrors(t)
	s.options.Ruling = s.barring("thief", true)
	s.signFenceInPlace()
	s.options.Ruling = nil
	_ = s.fencesNothing("--ruling")
	s.options.Ruling = &ruling.Draft{}
	_ = s.fencesNothing("--take-back stolen:")
	s.ruleInstead(new(ruling.Draft))
	s.recover()
}

// try audits under a ruling, as cadastre rule does, and then leaves it out of the options.
func (s *scene) try(draft *ruling.Draft) {
	s.options.Ruling = draft
	must(s.audit(s.Context()))
	s.options.Ruling = nil
}

func TestARecoveryDoesNotForgetTheRulingThatWasTried(t *testing.T) {
	s := startOnMirrors(t)
	tried := s.barring("thief", true)
	s.try(tried)
	s.try(nil) // as the monitor would
	_ = s.fencesNothing("a ruling was tried")
	s.options.FenceAnyway = true
	_ = s.fencesNothing("a ruling was tried")
	if _, err := os.Stat(s.file(recovery.FenceFile)); err == nil {
		t.Error("the trustees are asked to sign a fence")
	}
	s.options.Ruling = tried
	if stolen := s.recover().Record.Ruling.Stolen; len(stolen) != 1 {
		t.Errorf("the record rules %v stolen", stolen)
	}
	if left := must(audit.ReadTriedRuling(s.options.Dir, true)); len(left.LostBy(ruling.Draft{}, nil)) > 0 {
		t.Error("the certified ruling would hold up the next recovery")
	}
}

func TestARulingThatAnEarlierReleaseTriedIsNotForgotten(t *testing.T) {
	s := startOnMirrors(t)
	s.try(s.barring("thief", true))
	s.check(os.Remove(s.file(workdir.TriedRulingFile)))
	_ = s.fencesNothing("a ruling was tried")
	s.try(nil) // as the upgraded monitor would
	_ = s.fencesNothing("a ruling was tried")
}

func TestARulingThatIsTriedAfterTheDraftStopsItsFirstSignature(t *testing.T) {
	s := startOnMirrors(t)
	trustees := s.options.Signatures.AtHand
	s.draft()
	s.try(s.barring("thief", true))
	s.options.Signatures.AtHand = trustees
	s.asksForRuling()
	s.ruleInstead(new(ruling.Draft))
	s.draft()
	s.options.Ruling, s.options.Signatures.AtHand = nil, trustees
	s.recover()
}

func TestADeletedDraftBringsBackItsOwnCopyAndNoOlderOne(t *testing.T) {
	s := startOnMirrors(t)
	trustees := s.options.Signatures.AtHand
	s.draft()
	older := s.copyOfDraft()
	s.options.Ruling = s.barring("thief", true)
	s.draft()
	newer := s.copyOfDraft()
	s.check(os.Remove(s.file(recovery.RecordFile)))
	s.options.Ruling, s.options.Signatures = nil, ceremony.Signatures{AtHand: trustees, Returned: []trust.Statement{older}}
	s.asksForRuling()
	s.options.Signatures.Returned = []trust.Statement{older, newer}
	if record := s.recover().Record; record.Digest() != newer.Digest() {
		t.Errorf("the record has the ruling %+v", record.Ruling)
	}
}

func TestNoRunOffersARecordUnderAnotherRulingThanTheLastThatWasGiven(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, dice := startOnMirrors(t), rand.New(rand.NewPCG(seed, 0))
			last := s.barring("first", true)
			s.options.Ruling = last
			s.draft()
			var replaced []trust.Statement // a copy of the latest draft would fix the record
			latest := s.copyOfDraft()
			for step := range 14 {
				s.options.Ruling, s.options.TakeBack, s.options.Signatures.Returned = nil, nil, nil
				switch dice.IntN(4) {
				case 0, 1:
					last = s.barring(fmt.Sprint("thief", step), dice.IntN(2) == 0)
					s.ruleInstead(last)
				case 2:
					s.check(durable.Remove(s.file(recovery.RecordFile)))
					s.options.Signatures.Returned = replaced
				case 3:
					s.changeRegistrar(fmt.Sprint("clerk", dice.IntN(2)))
				}
				outcome, err := recovery.Run(t.Context(), s.options)
				if _, waits := errors.AsType[*ceremony.Waiting](err); !waits {
					if s.options.Ruling != nil && last.Stolen[0].Unused {
						t.Fatalf("step %d: a usable ruling gets: %v", step, err)
					}
				} else if stolen := outcome.Record.Ruling.Stolen; len(stolen) != 1 || stolen[0].Key != last.Stolen[0].Key {
					t.Fatalf("step %d: the trustees are to sign %+v, and not %+v", step, stolen, last.Stolen)
				} else if outcome.Record.Digest() != latest.Digest() {
					replaced, latest = append(replaced, latest), s.copyOfDraft()
				}
			}
		})
	}
}

func TestAFileTakesBackTheDecisionOfAFileAndNotThatOfTheFlag(t *testing.T) {
	l := newSharedLog(t)
	l.round(l.unapprovedSale(), false)
	l.save(l.in)
	l.purpose = audit.ForOperator
	l.examine(ruling.Draft{}, nil)
	trustees := l.options.Signatures.AtHand
	l.options.Ruling = &ruling.Draft{Irregular: findings.Keep}
	l.draft()

	l.options.Ruling, l.options.Signatures.AtHand = new(ruling.Draft), trustees
	_, _ = l.refused(findings.UndecidedIrregular)
	l.options.Ruling = nil
	l.asksForRuling()
	l.options.Ruling, l.options.Irregular = &ruling.Draft{Irregular: findings.Void}, findings.Keep
	if _, err := recovery.Run(t.Context(), l.options); err == nil || !strings.Contains(err.Error(), "leave one of them out") {
		t.Fatalf("the flag contradicts the file: %v", err)
	}

	l.options.Ruling = new(ruling.Draft)
	l.draft()
	l.options.Ruling, l.options.Irregular, l.options.Signatures.AtHand = l.barring("thief", true), "", trustees
	for range 2 { // the second run finds it finished
		if kept := l.recover().Record.KeptIrregular; kept != 1 {
			t.Errorf("the record keeps %d", kept)
		}
	}
}

func TestARulingRevivesNothingBeyondTheLog(t *testing.T) {
	s := startOnMirrors(t)
	s.options.Ruling = &ruling.Draft{Revive: []uint64{s.Head.Size}}
	if _, err := s.audit(t.Context()); err == nil || !strings.Contains(err.Error(), `check "revive"`) {
		t.Errorf("the audit says: %v", err)
	}
}
