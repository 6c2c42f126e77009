package rulings

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
)

func TestATheftThatIsDatedBackInTheFileUndoesNoCertifiedExceptionUnasked(t *testing.T) {
	s := newInquest(t)
	missed, seen, genuine := s.sell(s.sellersKey), s.sell(s.sellersKey), s.sell(s.sellersKey)
	s.rule("--stolen", at(s.sellersKey, seen), "--except", at(s.sellersKey, genuine))
	s.Recover(0, "--ruling", s.ruling)
	s.Serve()
	s.NewAttempt("second")
	datedBack := fmt.Sprintf(`{"stolen": [{"key": "%s", "from": %s}]}`, s.sellersKey.Public(), missed)
	s.Refused(findings.UnmatchedRuling, []string{"entry " + genuine, "Nothing has been fenced"}, "--ruling", s.Ruling(datedBack))
	for stands, decision := range map[bool][]string{true: {"--except", at(s.sellersKey, genuine)}, false: {"--void", genuine}} {
		s.Check(os.WriteFile(s.ruling, []byte(datedBack), 0o644))
		s.rule(decision...)
		s.wantStanding(missed, false)
		s.wantStanding(genuine, stands)
	}
	s.Recover(0, "--ruling", s.TakeBackFor(s.ruling))
}

func TestCorrectingATheftsStartBringsItsExceptionsBack(t *testing.T) {
	s := newInquest(t)
	first, genuine, late := s.sell(s.sellersKey), s.sell(s.sellersKey), s.sell(s.sellersKey)
	s.rule("--stolen", at(s.sellersKey, first), "--except", at(s.sellersKey, genuine))
	s.rule("--stolen", at(s.sellersKey, late))
	s.wantStanding(first, true)
	s.rule("--stolen", at(s.sellersKey, first))
	s.wantStanding(first, false)
	s.wantStanding(genuine, true)
}

func TestALaterStartLetsNoChangeStandThatAnEarlierStepsDisputeDisowned(t *testing.T) {
	s := newInquest(t)
	disowned, spared, late := s.sell(s.sellersKey), s.sell(s.sellersKey), s.sell(s.sellersKey)
	s.rule(s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, disowned), "--not-mine", disowned, "--not-mine", spared))
	s.rule("--except", at(s.sellersKey, spared))
	s.rule("--stolen", at(s.sellersKey, late))
	s.wantStanding(disowned, false)
	s.wantStanding(spared, true)
}

func TestAnEarlierStartVoidsNoChangeThatAnEarlierStepsDisputeConfirmed(t *testing.T) {
	s := newInquest(t)
	missed, confirmed, seen := s.sell(s.sellersKey), s.sell(s.sellersKey), s.sell(s.sellersKey)
	s.rule(s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, seen), "--mine", confirmed))
	s.rule("--stolen", at(s.sellersKey, missed))
	s.wantStanding(missed, false)
	s.wantStanding(confirmed, true)
}

func TestADisputeThatDatesATheftBackTellsOfWhatAnEarlierOneStillConfirms(t *testing.T) {
	s := newInquest(t)
	confirmed, seen := s.sell(s.sellersKey), s.sell(s.sellersKey)
	s.rule(s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, seen), "--mine", confirmed))
	corrected := s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, confirmed))
	s.Expect(s.must("rule", "--dir", s.AuditDir, "--ruling", s.ruling, corrected), "count in entry "+confirmed+", which this does not confirm")
}

func TestAStartThatIsEditedToALaterTimeLetsNoDisownedChangeStandUnasked(t *testing.T) {
	s := newInquest(t)
	disowned := s.sell(s.sellersKey)
	// A time becomes the size of the last checkpoint that was cosigned before it, in whole seconds.
	time.Sleep(2 * time.Second)
	file := s.Ruling(fmt.Sprintf(`{"stolen": [{"key": "%s", "since": "%s", "disowned": [%s]}]}`, s.sellersKey.Public(), time.Now().Format(time.RFC3339), disowned))
	out, status := s.Text("audit", "--trust", s.Trust, "--dir", s.AuditDir, "--ruling", file)
	if status == 1 {
		s.Expect(out, "entry "+disowned+", which its holder disowned")
	} else { // a slow witness has dated it early
		s.wantStanding(disowned, false)
	}
}

func TestARuleThatWasKilledBetweenItsFilesCanBeRunAgain(t *testing.T) {
	s := newInquest(t)
	sale := s.sell(s.sellersKey)
	s.must("audit", "--trust", s.Trust, "--dir", s.AuditDir)
	path := filepath.Join(s.AuditDir, workdir.FindingsFile)
	before := site.Must(os.ReadFile(path))
	command := []string{"rule", "--dir", s.AuditDir, "--ruling", s.ruling, "--stolen", at(s.sellersKey, sale)}
	s.must(command...)
	// The progress is saved first, then the findings, and the ruling last.
	s.Check(os.WriteFile(path, before, 0o644))
	s.Check(os.Remove(s.ruling))
	s.must(command...)
	s.wantStanding(sale, false)
}

func TestATheftFromEntryZeroIsOfferedTheKeysFirstSignature(t *testing.T) {
	s := newInquest(t)
	s.must("audit", "--trust", s.Trust, "--dir", s.AuditDir)
	rule := func(start string) (offered string, root entry.Hash) {
		out := s.must("rule", "--dir", s.AuditDir, "--ruling", s.ruling, "--stolen", start)
		_, offered, _ = strings.Cut(out, "so consider --stolen ")
		offered, _, _ = strings.Cut(offered, "\n")
		return offered, site.Must(findings.Read(s.AuditDir)).QuarantineRoot
	}
	offered, want := rule(at(s.sellersKey, "0"))
	if again, got := rule(offered); again != "" || got != want {
		t.Errorf("with %s the verdicts are the same: %t, and it offers %q", offered, got == want, again)
	}
}

func TestAMembersKeyThatNoOrderCouldGiveFencesNothing(t *testing.T) {
	s := newInquest(t)
	s.rule("--stolen", at(s.sellersKey, s.sell(s.sellersKey)))
	refused := func(words string, flags ...string) {
		s.Helper()
		out, status := s.Text(s.RecoverArgs(flags...)...)
		if _, err := os.Stat(filepath.Join(s.AuditDir, "answers")); status != 1 || err == nil {
			s.Fatalf("status %d, and the fence may be out:\n%s", status, out)
		}
		s.Expect(out, words)
	}
	refused("a ruling was tried")
	refused("no member", "--ruling", s.ruling, "--member-key", fmt.Sprint("SELER=", s.buyersKey.Public()))
	refused("ruled stolen", "--ruling", s.ruling, "--member-key", fmt.Sprint("SELLER=", s.sellersKey.Public()))
	s.Recover(0, "--ruling", s.ruling)
	s.Serve()
	s.NewAttempt("second")
	refused("ruled stolen", "--member-key", fmt.Sprint("SELLER=", s.sellersKey.Public()))
}
