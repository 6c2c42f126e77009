package rulings

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/sig"
)

// step runs rule on the audit as it is, and returns the ruling's file too, which is empty if there is none.
func (s *inquest) step(flags ...string) (out string, status int, file string) {
	out, status = s.Text(append([]string{"rule", "--dir", s.AuditDir, "--ruling", s.ruling}, flags...)...)
	written, _ := os.ReadFile(s.ruling)
	return out, status, string(written)
}

func (s *inquest) wantStep(status int, words string, flags ...string) {
	s.Helper()
	out, got, _ := s.step(flags...)
	if got != status {
		s.Errorf("%v exits %d, want %d:\n%s", flags, got, status, out)
	}
	s.Expect(out, words)
}

func TestTheNextStepUndoesNoException(t *testing.T) {
	s := newInquest(t)
	first, second := s.sell(s.sellersKey), s.sell(s.sellersKey)
	dispute := s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, first), "--not-mine", second)
	s.rule(dispute)
	s.wantStanding(second, false)
	s.rule(dispute, "--except", at(s.sellersKey, second))
	s.wantStep(6, "--void "+second, dispute)
	s.wantStanding(second, true)

	s.rule(dispute, "--void", second)
	s.wantStanding(second, false)
	s.wantStep(1, `out of "void"`, "--except", at(s.sellersKey, second))
	s.wantStanding(second, false)
}

func TestTheNextStepUndoesNoLaterStart(t *testing.T) {
	s := newInquest(t)
	first, second := s.sell(s.sellersKey), s.sell(s.sellersKey)
	dispute := s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, first))
	s.rule(dispute, "--stolen", at(s.sellersKey, second))
	s.wantStep(6, "--stolen "+at(s.sellersKey, first), dispute)
	s.wantStanding(first, true)
	s.rule(dispute, "--stolen", at(s.sellersKey, first))
	s.wantStanding(first, false)
}

func TestAnExceptionForTheBuyersKeyBringsNoDisownedSaleBack(t *testing.T) {
	s := newInquest(t)
	coerced, genuine := s.sell(s.sellersKey), s.sell(s.sellersKey)
	s.rule(s.accept("SELLER", s.sellersKey, "--not-mine", coerced), "--stolen", at(s.buyersKey, coerced))
	s.Expect(s.must("explain", "--dir", s.AuditDir, fmt.Sprint("key:", s.buyersKey.Public()), "--ruling", s.ruling, "--rule", "except"), "leaves out entry "+coerced)
	s.wantStanding(coerced, false)
	s.wantStanding(genuine, true)
}

func TestNoHandleNamesAKeyInARuling(t *testing.T) {
	s := newInquest(t)
	sale := s.sell(s.sellersKey)
	s.must("audit", "--trust", s.Trust, "--dir", s.AuditDir)
	for _, name := range []string{"SELLER", "holder:SELLER", "registrar"} {
		s.wantStep(1, "only by its digits", "--stolen", "key:"+name+"@"+sale)
		out, status := s.Text("explain", "--dir", s.AuditDir, "key:"+name, "--ruling", s.ruling, "--rule", "stolen")
		if _, err := os.Stat(s.ruling); status != 1 || err == nil {
			t.Fatalf("key:%s gives status %d, and may have made a ruling:\n%s", name, status, out)
		}
	}
	s.Expect(s.must("explain", "--dir", s.AuditDir, "key:SELLER"), s.sellersKey.Public().String())
	s.rule("--stolen", s.sellersKey.Public().String()[:8]+"@"+sale)
	s.wantStanding(sale, false)
}

func TestTheKeyThatSignedADisputeIsNotBlamedForItsEntry(t *testing.T) {
	s, honest := newInquest(t), sig.GenerateKey()
	s.do(&entry.AddContact{Holder: s.seller, Contact: entry.Contact{Key: honest.Public(), Roles: entry.AllRoles}}, s.sellersKey)
	sale := s.sell(s.sellersKey)
	s.must("audit", "--trust", s.Trust, "--dir", s.AuditDir)
	for _, claim := range [][]string{{"--stolen", at(s.sellersKey, sale)}, {"--not-mine", sale}} {
		file, questions := strings.TrimPrefix(s.accept("SELLER", honest, claim...), "--accept="), s.ruling+".questions"
		out, _, _ := s.step(file, "--questions", questions)
		if _, asked, _ := strings.Cut(out, "Whom to ask"); !strings.Contains(asked, file) || strings.Contains(asked, honest.Public().String()[:8]) {
			t.Errorf("%v: want a question about the file, which blames no honest key:\n%s", claim, out)
		}
		s.Expect(string(site.Must(os.ReadFile(questions))), fmt.Sprintf("keys %s;", s.sellersKey.Public()))
	}
}

func TestARuleThatIsRunAgainGivesTheSameRuling(t *testing.T) {
	s, clerk := newInquest(t), sig.GenerateKey()
	entries := []string{s.sell(s.sellersKey)}
	entries = append(entries, s.do(&entry.AddContact{Holder: s.seller, Contact: entry.Contact{Key: clerk.Public(), Roles: entry.AllRoles}}, s.sellersKey))
	entries = append(entries, s.sell(clerk), s.sell(s.sellersKey, clerk), s.sell(append(s.Trustees(), s.sellersKey)...), s.sell(s.sellersKey))
	keys := []*sig.PrivateKey{s.sellersKey, clerk, s.buyersKey}
	disputes := []string{
		s.accept("SELLER", s.sellersKey, "--stolen", at(clerk, entries[2]), "--not-mine", entries[2]+","+entries[3]),
		s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, entries[0]), "--mine", entries[1], "--not-mine", entries[4]+","+entries[5]),
		s.accept("SELLER", s.sellersKey, "--not-mine", entries[0], "--mine", entries[5]),
		s.accept("BUYER", s.buyersKey, "--stolen", at(s.buyersKey, entries[2]), "--mine", entries[3]+","+entries[5]),
	}
	s.must("audit", "--trust", s.Trust, "--dir", s.AuditDir)

	random, written := rand.New(rand.NewPCG(1, 2)), 0
	randomFlag := func() string {
		key, index := keys[random.IntN(len(keys))], entries[random.IntN(len(entries))]
		return []string{"--stolen=" + at(key, index), "--except=" + at(key, index), "--void=" + index, disputes[random.IntN(len(disputes))], disputes[random.IntN(len(disputes))]}[random.IntN(5)]
	}
	const steps = 48
	for i := range steps {
		if i%4 == 0 {
			s.Check(os.RemoveAll(s.ruling))
		}
		flags := []string{randomFlag(), randomFlag(), randomFlag()}[:1+random.IntN(3)]
		out, status, first := s.step(flags...)
		if again, _, second := s.step(flags...); second != first {
			t.Fatalf("step %d, %v, wrote\n%s\nand then\n%s\n%s\n%s", i, flags, first, second, out, again)
		}
		if status != 0 && status != 6 {
			continue
		}
		written++
		draft := site.Must(ruling.ParseDraft([]byte(first)))
		for _, theft := range draft.Stolen {
			for _, index := range slices.Concat(theft.Except, theft.Genuine) {
				isVoided := slices.ContainsFunc(draft.Void, func(v ruling.DraftVoid) bool { return *v.Index == index })
				if isVoided || slices.ContainsFunc(draft.Stolen, func(other ruling.DraftTheft) bool { return slices.Contains(other.Disowned, index) }) {
					t.Fatalf("step %d, %v, has entry %d both stand and fall:\n%s", i, flags, index, first)
				}
			}
		}
	}
	if written < steps/2 {
		t.Errorf("only %d of %d steps wrote a ruling", written, steps)
	}
}

func TestAFlagLeftOnTheCommandLineOverrulesNoNewDisputeInSilence(t *testing.T) {
	s := newInquest(t)
	first, second, third := s.sell(s.sellersKey), s.sell(s.sellersKey), s.sell(s.sellersKey)
	guess := []string{"--stolen", at(s.sellersKey, second), "--except", at(s.sellersKey, third)}
	s.rule(guess...)
	again := append(guess, s.accept("SELLER", s.sellersKey, "--stolen", at(s.sellersKey, first), "--not-mine", third))
	s.wantStep(6, "OVERRULED: .*--stolen "+at(s.sellersKey, first), again...)
	s.wantStep(0, "--stolen overrules it: .* from entry "+first, again...)
	s.wantStep(0, "--except overrules it: it disowns entry "+third, again...)
}

// The manual shows "give_up" by itself, and a refusal asks for it.
func TestAFileThatRulesOnNoChangeWithdrawsNoRuling(t *testing.T) {
	s := newInquest(t)
	s.rule("--stolen", at(s.sellersKey, s.sell(s.sellersKey)))
	other := s.Ruling(`{"irregular": "void"}`)
	s.must("audit", "--trust", s.Trust, "--dir", s.AuditDir, "--ruling", other)
	for _, flags := range [][]string{nil, {"--ruling", other}, nil} {
		if out, status := s.Text(s.RecoverArgs(flags...)...); status != 1 || !strings.Contains(out, "a ruling was tried") {
			t.Fatalf("recover %v exits %d:\n%s", flags, status, out)
		}
	}
}

func TestATrusteeIsToldThatARecordLacksTheRulingThatItTried(t *testing.T) {
	s := newInquest(t)
	first, second := s.sell(s.sellersKey), s.sell(s.sellersKey)
	dirs := map[string]string{first: s.TempDir(), first + "," + second: s.TempDir()}
	for voids, dir := range dirs {
		s.must("audit", "--trust", s.Trust, "--dir", dir)
		s.must("rule", "--dir", dir, "--ruling", filepath.Join(s.TempDir(), "ruling.json"), "--void", voids)
		s.must("audit", "--trust", s.Trust, "--dir", dir) // as a monitor would
	}
	isWarned := func(dir string) bool {
		return strings.Contains(s.must("trustee", "check", filepath.Join(s.AuditDir, "record"), "--trust", s.Trust, "--dir", dir), "the one that was last tried")
	}
	s.Recover(0, "--ruling", s.Ruling(`{"void": [{"index": `+first+`}]}`))
	for voids, dir := range dirs {
		if isWarned(dir) != (voids != first) {
			t.Errorf("the record voids %s, and a trustee who tried %s is told the opposite of the truth", first, voids)
		}
	}
	s.Serve()
	s.NewAttempt("second")
	s.Recover(0)
	if isWarned(dirs[first]) {
		t.Error("the last incident's ruling is held against the next record")
	}
}
