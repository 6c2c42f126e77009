package recovery_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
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
	s.options.Ruling = &ruling.Draft{Void: []ruling.DraftVoid{{Index: &beyond}}}
	_ = s.fencesNothing("no change there")
	s.options.Ruling = nil
	s.signFenceInPlace()
	s.options.Ruling = mistyped
	_ = s.fencesNothing("never names this key")

	s.options.FenceAnyway = true
	if _, _ = s.refused(findings.UnmatchedRuling); s.fenced() == 0 {
		t.Error("an intruder cannot be stopped until the ruling is right")
	}
}

func TestARulingThatAnAuditFoundUsableIsNotTriedAgain(t *testing.T) {
	s := start(t, history.Standard)
	s.options.Ruling = &ruling.Draft{Stolen: []ruling.DraftTheft{{Key: s.Key("any").Public(), From: &s.Head.Size, Unused: true}}}
	must(s.audit(t.Context()))
	var tried atomic.Bool
	s.onLog(func(line string) { tried.CompareAndSwap(false, strings.Contains(line, "before the fence")) })
	if s.recover(); tried.Load() {
		t.Error("it was tried again")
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
