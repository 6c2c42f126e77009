package recovery_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
)

// fencesNothing wants a run to fail with these words, before any witness has the fence.
func (s *scene) fencesNothing(words string) error {
	s.Helper()
	_, err := recovery.Run(s.Context(), s.options)
	if err == nil || !strings.Contains(err.Error(), words) || s.fenced() > 0 {
		s.Fatalf("%d witnesses are fenced, and it ended with: %v", s.fenced(), err)
	}
	return err
}

// signFenceInPlace has a quorum sign the drafted order's own file, which no run has then seen signed.
func (s *scene) signFenceInPlace() {
	trustees := s.options.Signatures.AtHand
	s.options.Signatures.AtHand = nil
	order := must(trust.ParseFence(s.waiting(recovery.FenceFile, 0)))
	for _, trustee := range trustees {
		order.Sign(trustee.Key)
	}
	s.check(os.WriteFile(s.file(recovery.FenceFile), order.Marshal(), 0o644))
	s.options.Signatures.AtHand = trustees
}

func TestAnUnusableRulingFencesNothing(t *testing.T) {
	s := start(t, history.Standard)
	first, beyond := uint64(1), s.Head.Size+9
	mistyped := &ruling.Draft{Stolen: []ruling.DraftTheft{{Key: s.Key("typo").Public(), From: &first}}}
	s.options.Ruling = mistyped
	_ = s.fencesNothing("never names this key")
	s.options.Ruling = &ruling.Draft{Stolen: mistyped.Stolen, Void: []ruling.DraftVoid{{Index: &beyond}}}
	_ = s.fencesNothing("no change there")
	s.ruleInstead(new(ruling.Draft))
	s.signFenceInPlace()
	s.ruleInstead(mistyped)
	_ = s.fencesNothing("never names this key")

	s.options.FenceAnyway = true
	if _, _ = s.refused(findings.UnmatchedRuling); s.fenced() == 0 {
		t.Error("an intruder cannot be stopped until the ruling is right")
	}
}

// Whatever an earlier audit saw, and wherever the trustees' keys are, what the log holds at the fence is refused before it.
func TestWhatTheLogRulesOutIsRefusedBeforeTheFence(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for words, spoil := range map[string]func(*sharedLog){
		"irregular": func(l *sharedLog) { l.round(l.signed(l.enrolment("THIEF", "thief"), l.Key("thief")), false) },
		"new keys":  func(l *sharedLog) { l.admitted(l.contact(entry.Pool, "start registrar"), l.registrar) },
		"forger": func(l *sharedLog) {
			l.round(l.signed(l.sale(0, 1), l.Key("owner0"), l.Key("owner1"), l.registrar), false)
		},
	} {
		for _, signed := range []string{"at hand", "apart"} {
			t.Run(words+", "+signed, func(t *testing.T) {
				l := newSharedLog(t)
				theft := l.admitted(&entry.RemoveContact{Holder: l.holders[0], Key: l.Key("owner0").Public()}, l.Key("second"))
				l.save(l.in)
				l.purpose = audit.ForOperator
				l.examine(l.stolen("second", theft.Index), nil)
				if signed == "apart" {
					l.signFenceInPlace()
					l.options.Signatures.AtHand = nil
				}
				spoil(l)
				l.save(l.in)
				if _, err := recovery.Run(t.Context(), l.options); err == nil || !strings.Contains(err.Error(), words) || l.fencedAgain() {
					t.Errorf("fenced: %t, and it ended with: %v", l.fencedAgain(), err)
				}
			})
		}
	}
}

// While no cosigner fails and no entry is lost, a run that has sent the fence is not refused, whatever is wrong with the log or the options.
func TestWhatPassesTheChecksBeforeTheFenceIsNotRefusedAfterIt(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l, random := newSharedLog(t), rand.New(rand.NewPCG(seed, 2))
			o, beyond, first := &l.options, uint64(1<<30), uint64(1)
			theft := l.admitted(&entry.RemoveContact{Holder: l.holders[0], Key: l.Key("owner0").Public()}, l.Key("second"))
			l.save(l.in)
			if random.IntN(2) == 0 {
				l.signFenceInPlace()
			}
			if random.IntN(2) == 0 {
				l.round(l.signed(l.enrolment("THIEF", "thief"), l.Key("thief")), false)
			}
			if random.IntN(2) == 0 {
				l.round(l.signed(l.sale(0, 1), l.Key("owner0"), l.Key("owner1"), l.registrar), false)
			}
			l.save(l.in)
			stolen := func(name string, from *uint64) *ruling.Draft {
				return &ruling.Draft{Stolen: []ruling.DraftTheft{{Key: l.Key(name).Public(), From: from}}}
			}
			rulings := []*ruling.Draft{{}, stolen("second", &theft.Index), stolen("typo", &first), {Void: []ruling.DraftVoid{{Index: &beyond}}}, {Keep: []uint64{theft.Index}}}
			members := [][]ceremony.MemberKey{nil, nil, {{Holder: "NOBODY", Key: l.Key("new").Public()}}}
			sound := o.Pool
			pools := []entry.Setup{sound, sound, {Contacts: []entry.Contact{{Key: l.registrar.Public(), Roles: entry.AllRoles}}}}
			for try := 0; ; try++ {
				down := l.mirrors[:random.IntN(3)]
				o.Ruling, o.Members, o.Pool = rulings[random.IntN(len(rulings))], members[random.IntN(3)], pools[random.IntN(3)]
				o.Irregular = []findings.Decision{"", findings.Keep, findings.Void}[random.IntN(3)]
				if try >= 6 { // A decision to keep covers only what a run has listed, so this may take two.
					down, o.Ruling, o.Members, o.Pool, o.Irregular = nil, rulings[0], nil, sound, findings.Keep
				}
				l.ruleInstead(o.Ruling)
				setDown(true, down...)
				_, err := recovery.Run(t.Context(), *o)
				setDown(false, down...)
				if err == nil && o.Members == nil {
					return
				}
				if err == nil || l.fencedAgain() || try == 7 {
					t.Fatalf("try %d, with %d mirrors down and members %v: fenced: %t, and it ended with: %v", try, len(down), o.Members, l.fencedAgain(), err)
				}
			}
		})
	}
}

func TestKeysAtHandAndNoRulingStillReadTheLogBeforeTheFence(t *testing.T) {
	l := newSharedLog(t)
	l.admitted(l.contact(entry.Pool, "start registrar"), l.registrar)
	l.save(l.in)
	if _, err := recovery.Run(t.Context(), l.options); err == nil || l.fencedAgain() {
		t.Errorf("fenced: %t, and it ended with: %v", l.fencedAgain(), err)
	}
}

func TestNoFenceOrRecordIsDraftedForAnEpochWhoseMirrorsCouldNotOpenIt(t *testing.T) {
	s := start(t, history.Standard)
	const short = "1 of the 2 cosigners"
	setDown(true, s.mirrors[1:]...)
	_ = s.fencesNothing(short)
	setDown(false, s.mirrors[1:]...)
	s.signFenceInPlace()
	setDown(true, s.mirrors[1:]...)
	_ = s.fencesNothing(short)

	// Once the fence is out, the trustees are still not bound to such a record.
	setDown(false, s.mirrors[1:]...)
	setDown(true, s.witnesses[24:]...)
	_, _ = s.refused(findings.NoQuorum)
	setDown(false, s.witnesses[24:]...)
	setDown(true, s.mirrors[1:]...)
	if refusal := s.refusedForQuorum(); !strings.Contains(refusal.Reason, short) {
		t.Fatal(refusal)
	}
	if _, err := os.Stat(s.file(recovery.RecordFile)); err == nil {
		t.Fatal("a record was drafted")
	}

	next := s.chain.Current().Config.Clone()
	next.Mirrors.Members, next.Mirrors.Quorum = next.Mirrors.Members[:1], 1
	s.options.Config = &next
	s.recover()
}

func TestFencingAnywayBindsTheTrusteesToNoRecordThatCouldNotOpen(t *testing.T) {
	s := start(t, history.Standard)
	setDown(true, s.mirrors[1:]...)
	s.options.FenceAnyway = true
	if refusal, _ := s.refused(findings.NoQuorum); !strings.Contains(refusal.Reason, "1 of the 2 cosigners") || s.fenced() == 0 {
		t.Fatalf("%d are fenced: %v", s.fenced(), refusal)
	}
	if _, err := os.Stat(s.file(recovery.RecordFile)); err == nil {
		t.Fatal("a record was drafted")
	}
	setDown(false, s.mirrors[1:]...)
	s.recover()
}

func TestAnswersThatAddUpOverRunsDraftNoRecordForMirrorsThatAreGone(t *testing.T) {
	s := start(t, history.Standard)
	setDown(true, s.witnesses[20:]...)
	_, _ = s.refused(findings.NoQuorum)
	setDown(false, s.witnesses[20:]...)
	setDown(true, slices.Concat(s.witnesses[:20], s.mirrors[1:])...)
	if refusal, _ := s.refused(findings.NoQuorum); !strings.Contains(refusal.Reason, "1 of the 2 cosigners") {
		t.Fatal(refusal)
	}
	if _, err := os.Stat(s.file(recovery.RecordFile)); err == nil {
		t.Fatal("a record was drafted")
	}
}

func TestADiskWithNoRoomForTheSeedFencesNothing(t *testing.T) {
	s := start(t, history.Standard)
	// A sparse file stands for the progress of a registry that is too large for this disk.
	progress := must(os.Create(s.file(workdir.ProgressFile)))
	s.check(errors.Join(progress.Truncate(int64(2*must(durable.Free(s.options.Dir)))), progress.Close()))
	if err := s.fencesNothing("make room"); !errors.Is(err, syscall.ENOSPC) {
		t.Error(err)
	}
}
