package irregular

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

func TestAMemberWhoReliedOnAFalseSealMayStillSignAgain(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	writeOutsideHoldings := func(holder entry.HolderID, keys site.Keys) {
		block := site.Block("10.201.0.0/25")
		s.plant(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: holder, Name: entry.Name{Kind: entry.KindAssignment, Range: block}, Addresses: block}, nil, keys...)
	}
	writeOutsideHoldings(s.buyer, site.Keys{s.buyerKey}) // with no false seal to excuse it
	s.Forge(s.Disk, true, func(in *intruder.Intruder) { s.Check(in.Raw(entry.Seal(entry.Hash{1}))) })
	writeOutsideHoldings(s.acme, site.Keys{s.acmeKey})
	from := s.forge(&entry.Transfer{From: entry.Pool, To: s.acme, Range: site.Block("10.202.0.0/24")}, s.acmeKey, s.Registrar())
	s.forge(&entry.Transfer{From: entry.Pool, To: s.buyer, Range: site.Block("10.203.0.0/24")}, s.buyerKey, s.Registrar())
	s.says(findings.FoundStatus, "Replayed:", s.auditArgs()...)
	s.Recover(0, "--irregular", "keep", "--ruling", s.Ruling(fmt.Sprintf(`{"stolen": [{"key": "%s", "from": %d}]}`, s.Registrar().Public(), from)))

	for handle, want := range map[string]bool{"ACME": true, "BUYER": false} {
		if text := s.says(0, handle, s.explainArgs(handle)...); strings.Contains(text, "Valid if signed again") != want {
			t.Errorf("%s may sign again: %t, but:\n%s", handle, want, text)
		}
	}
}

func TestAPlainAuditChecksEverySealOfALongLog(t *testing.T) {
	testenv.Slow(t)
	s := found(t)
	s.StopReplicas()
	s.says(0, "Replayed:", s.auditArgs()...)
	// These are more than a trustee checks, and the last seal, which is always compared, is true.
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		s.Check(in.Raw(slices.Repeat([][]byte{entry.Seal(entry.Hash{1})}, 1<<18)...))
	})
	s.says(findings.FoundStatus, "FALSE SEALS: 262144,", s.auditArgs()...)
}

func TestAnAuditThatLeavesSealsUncheckedDoesNotPassForClean(t *testing.T) {
	testenv.Slow(t)
	s := found(t)
	s.StopReplicas()
	s.says(0, "Replayed:", s.auditArgs()...)
	// Each small edit has all of the holder's fields hashed. The last seal, which is always compared, is true.
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		var large entry.Fields
		for n := range 30 {
			large = large.With(fmt.Sprint("note-", 10+n), strings.Repeat("x", 1000))
		}
		site.Must(in.Log(&entry.SetFields{Holder: s.acme, Fields: large}, site.Keys{s.acmeKey}))
		for range 40_000 {
			site.Must(in.Log(s.describe("Again"), site.Keys{s.acmeKey}))
		}
		s.Check(in.Raw(entry.Seal(entry.Hash{1})))
	})
	s.says(command.UnfinishedStatus, "--scan", s.auditArgs()...)
	s.says(findings.FoundStatus, "FALSE SEALS", s.auditArgs("--scan")...)
}

func TestARulingMakesNoSealOfALongLogFalse(t *testing.T) {
	testenv.Slow(t)
	s := found(t)
	s.StopReplicas()
	var falseSeals []uint64
	// Enough true seals to be checked in tables, and a false one.
	logSeals := func(status int) {
		s.says(status, "Replayed:", s.auditArgs()...)
		s.Forge(s.Disk, true, func(in *intruder.Intruder) {
			s.Check(in.Raw(slices.Repeat([][]byte{entry.Seal(s.findings().HeadStateRoot)}, 2*segment.ChunkSize)...))
			falseSeals = append(falseSeals, in.Size())
			s.Check(in.Raw(entry.Seal(entry.Hash{1})))
		})
	}
	logSeals(0)
	ruling := s.Ruling(theft(s.acmeKey.Public(), fmt.Sprintf(`"from": %d`, s.forge(s.describe("Stolen"), s.acmeKey))))
	logSeals(findings.FoundStatus)
	auditAfresh := func(status int, flags ...string) {
		s.AuditDir = t.TempDir()
		s.says(status, "Replayed:", s.auditArgs(flags...)...)
		want := []replay.FalseSeals{{First: falseSeals[0], Last: falseSeals[1], Count: 2}}
		if f := s.findings(); !slices.Equal(f.Seals.False, want) || f.UncheckedSeals()+f.Seals.Unknowable > 0 {
			t.Errorf("with the flags %q, it finds %+v, not %+v", flags, f.Seals, want)
		}
	}
	auditAfresh(findings.FoundStatus, "--ruling", ruling)
	s.Recover(0, "--ruling", ruling)
	auditAfresh(0)
}
