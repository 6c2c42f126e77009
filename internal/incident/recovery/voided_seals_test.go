package recovery_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/monitor"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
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

// afterAFalseSeal has a draft that voids one change, and then a false seal, a change that may rest on it, and a true seal.
// before and after log more around the false seal.
func afterAFalseSeal(t *testing.T, before, after func(revival)) (s *scene, seal, misled uint64) {
	s = givenUp(t, func(r revival) uint64 {
		voided := r.honestly(r.rename("voided"))
		before(r)
		r.check(r.in.Raw(entry.Seal(entry.Hash{1})))
		seal = r.in.Size() - 1
		block := must(number.Parse("203.0.113.0/24"))
		misled = r.forge(r.signed(&entry.RecordOp{
			Action: entry.CodeCreateRecord, Holder: r.Probe.Holder, Name: entry.Name{Kind: entry.KindAssignment, Range: block}, Addresses: block,
		}, r.Key(history.VictimKey)))
		after(r)
		return voided
	})
	return s, seal, misled
}

// honestlyWide logs changes that stand, to a record so large that they take more work than usual ones.
func honestlyWide(r revival) {
	r.create(r.Probe.Stolen, "honest")
	for _, name := range strings.Fields("a b c d e f") {
		r.honestly(&entry.RecordOp{
			Action: entry.CodeEditRecord, Holder: r.Probe.Holder, Addresses: r.Probe.Stolen, Fields: entry.Fields{}.With(name, strings.Repeat("x", 7000)),
			Name: entry.Name{Kind: entry.KindAssignment, Range: r.Probe.Stolen},
		})
	}
}

func doubtOf(f *findings.Findings, index uint64) *explain.Doubt {
	at := slices.IndexFunc(f.Quarantine, func(c findings.Change) bool { return c.Index == index })
	return explain.NewCase(f).Doubt(&f.Quarantine[at])
}

func TestWorkAfterAVoidedChangeHidesNoFalseSealFromAScan(t *testing.T) {
	s, seal, misled := afterAFalseSeal(t, honestlyWide, func(revival) {})
	s.options.Allowance = noWideChange
	f := must(s.audit(t.Context())).Findings
	if d := doubtOf(f, misled); f.Seals.Stopped != findings.SealsLeft || f.Seals.Checked.Size > seal || d == nil || *d != (explain.Doubt{}) {
		t.Fatalf("a plain audit stops (%q) with the seals %+v, and the doubt is %v", f.Seals.Stopped, f.Seals, d)
	}
	// A recovery checks no seal, but knows from its directory where the check stopped.
	s.purpose = audit.BeforeFence
	if f := must(s.audit(t.Context())).Findings; f.Seals.Stopped != findings.SealsLeft {
		t.Errorf("the next run recalls %+v", f.Seals)
	}
	s.purpose, s.options.Scan = audit.InFull, true
	f = must(s.audit(t.Context())).Findings
	if d := doubtOf(f, misled); f.Seals.Stopped != "" || f.Seals.Checked != f.Head || f.Seals.Unknowable > 0 || d == nil || d.Seal != seal {
		t.Errorf("entry %d is a false seal; a scan stops (%q) with the seals %+v, and the doubt is %v", seal, f.Seals.Stopped, f.Seals, d)
	}
}

func TestNobodyIsAccusedAfterTheCheckOfSealsHasStopped(t *testing.T) {
	f := new(findings.Findings)
	f.Seals.Stopped, f.Seals.Checked.Size = findings.SealsLeft, 10
	for index, want := range map[uint64]bool{10: false, 11: true} {
		if _, inDoubt := f.MayRestOnFalseSeal(nil, index, rules.NotHeld); inDoubt != want {
			t.Errorf("the last seal is true, and entry %d is in doubt: %t", index, inDoubt)
		}
	}
}

// flood logs changes that fall, and take more than floodAllowance in all.
func flood(r revival) {
	for i := range 20 {
		r.forge(r.signed(r.rename(strings.Repeat("x", 100+i)), r.Key("thief")))
	}
}

var floodAllowance = &replay.Cost{Reads: 1 << 20, Bytes: 4 << 10}

func TestALaterFloodLeavesNoEarlierSealUnchecked(t *testing.T) {
	s, seal, _ := afterAFalseSeal(t, func(revival) {}, flood)
	s.options.Allowance, s.options.Scan = floodAllowance, true
	if f := must(s.audit(t.Context())).Findings; f.FirstFalseSeal(seal) != seal || f.Seals.Stopped != findings.SealsTooLarge {
		t.Errorf("entry %d is a false seal; the scan stops (%q) with the seals %+v", seal, f.Seals.Stopped, f.Seals)
	}
}

func TestNoScanIsAdvisedForSealsThatAScanCouldNotCheck(t *testing.T) {
	s, _, misled := afterAFalseSeal(t, flood, func(revival) {})
	s.options.Allowance, s.options.Scan = floodAllowance, true
	if d := doubtOf(must(s.audit(t.Context())).Findings, misled); d == nil || strings.Contains(d.String(), "--scan") {
		t.Errorf("the doubt is %v", d)
	}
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
	s.options.Allowance = new(replay.Cost) // too small for the voided change
	closed := outcome.Record.Head.Size
	for _, how := range []string{"a plain audit", "the same again"} {
		f := must(s.audit(t.Context())).Findings
		if f.Seals.Checked != f.Head || f.Seals.Unknowable != closed-wide || len(f.Seals.TooCostly) > 0 || f.FirstFalseSeal(wide) != f.Head.Size-1 {
			t.Errorf("%s is to leave only the seals from %d up to %d to a scan, and they are %+v", how, wide, closed, f.Seals)
		}
		if _, inDoubt := f.MayRestOnFalseSeal(chain, closed-1, rules.NotHeld); !inDoubt || f.SealsTooLargeAt(closed-1) {
			t.Errorf("%s: a change among those is to be in doubt until a scan", how)
		}
	}
	s.options.Scan = true
	for _, how := range []string{"afresh", "again"} {
		f := must(s.audit(t.Context())).Findings
		if costly := f.Seals.TooCostly; len(costly) != 1 || costly[0].First != wide || costly[0].End != closed || f.Seals.Unknowable != closed-wide {
			t.Errorf("%s: those from %d up to %d cannot be checked, and the seals are %+v", how, wide, closed, f.Seals)
		}
		if f.Seals.Checked != f.Head || !f.WrongSeal || f.FirstFalseSeal(wide) != f.Head.Size-1 {
			t.Errorf("%s: only the last of %d entries is a false seal, and the seals are %+v", how, f.Head.Size, f.Seals)
		}
	}
	if f := must(findings.Read(s.options.Dir)); len(f.Seals.TooCostly) != 1 {
		t.Errorf("the written findings have %+v", f.Seals)
	}
}

func TestSealsThatAPlainAuditLeftInAClosedEpochAreCheckedLater(t *testing.T) {
	for _, by := range []string{"a scan", "the monitor"} {
		t.Run(by, func(t *testing.T) {
			s, seal, _ := afterAFalseSeal(t, honestlyWide, func(revival) {})
			s.options.Allowance = nil
			must(s.audit(t.Context())) // which lists what is to be kept
			s.recover()
			s.options = s.attempt("third")
			s.options.Allowance = noWideChange
			if f := must(s.audit(t.Context())).Findings; f.Seals.Unknowable == 0 || f.FirstFalseSeal(seal) != 0 {
				t.Fatalf("a plain audit is to leave entry %d, and the seals are %+v", seal, f.Seals)
			}
			if by == "a scan" {
				s.options.Scan = true
				must(s.audit(t.Context()))
				s.options.Scan = false
			} else {
				ctx, stop := context.WithTimeout(t.Context(), 10*time.Minute)
				s.onLog(func(line string) {
					if strings.Contains(line, "all is well") {
						stop()
					}
				})
				if err := monitor.Follow(ctx, s.auditor(), monitor.Options{}); ctx.Err() == nil {
					t.Fatalf("the monitor stopped: %v", err)
				}
				stop()
			}
			if f := must(s.audit(t.Context())).Findings; f.Seals.Unknowable > 0 || f.FirstFalseSeal(seal) != seal {
				t.Errorf("entry %d is a false seal, and the seals are %+v", seal, f.Seals)
			}
		})
	}
}
