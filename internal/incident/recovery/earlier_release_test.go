package recovery_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/trust"
)

// stripEnvelopes leaves the files that match a pattern as release 0.11.0 wrote them.
func (s *scene) stripEnvelopes(pattern string) {
	for _, path := range must(filepath.Glob(s.file(pattern))) {
		s.check(os.WriteFile(path, must(workdir.Unwrap(must(os.ReadFile(path)))), 0o644))
	}
}

// hearFirstWitness brings that one back, and has a quorum need it, so that its answer is sure to be heard.
func (s *scene) hearFirstWitness() {
	s.check(os.Remove(s.file(workdir.AnswersFile)))
	setDown(false, s.witnesses[0])
	setDown(true, s.witnesses[s.chain.Current().Config.Witnesses.Quorum:]...)
}

func TestASoundDraftOfAnEarlierReleaseKeepsTheSignaturesThatAreOnTheirWay(t *testing.T) {
	s := startOnMirrors(t)
	trustees := s.options.Signatures.AtHand
	setDown(true, s.witnesses[0])
	s.draft()
	sent := must(os.ReadFile(s.file(recovery.RecordFile)))
	s.stripEnvelopes("drafts/*.decided")
	s.hearFirstWitness()
	s.draft()
	s.signApart(sent, 3, 4)
	s.options.Signatures.AtHand = trustees[:1]
	s.recover()
	s.checkPlanted()
}

// finishEarlierDraft has two trustees sign a draft of release 0.11.0, and runs once more before their copies arrive.
func (s *scene) finishEarlierDraft(meanwhile func()) {
	trustees := s.options.Signatures.AtHand
	s.draft()
	sent := must(os.ReadFile(s.file(recovery.RecordFile)))
	s.stripEnvelopes("drafts/*.decided")
	meanwhile()
	s.draft()
	s.signApart(sent, 3, 4)
	s.options.Signatures.AtHand = trustees[:1]
	s.recover()
	s.certified()
}

func TestADraftOfAnEarlierReleaseKeepsItsVersionWhoeverIsUp(t *testing.T) {
	s := generateOld(t, history.Standard, history.MinChanges)
	s.startWitnesses()
	s.startMirrors()
	s.finishEarlierDraft(func() { setDown(true, s.mirrors[0]) })
}

func TestADraftOfTheOldKindKeepsThatKindOnlyIfItStaysTheSame(t *testing.T) {
	t.Parallel()
	for name, isReplaced := range map[string]bool{"the same": false, "replaced": true} {
		t.Run(name, func(t *testing.T) {
			s := startOld(t, history.Standard)
			for _, n := range s.witnesses { // which must cosign the opening of such an epoch
				n.serve(n.witness.Handler())
			}
			trustees := s.options.Signatures.AtHand
			s.draftAsEarlier(func(r *trust.Record) {
				if r.V2, r.VerdictIndex = false, (trust.Hash{}); isReplaced {
					r.StateRoot[0]++
				}
			})
			s.options.Signatures.AtHand = trustees
			if v2 := s.recover().Record.V2; v2 != isReplaced {
				t.Errorf("the record is of version 2: %t", v2)
			}
			s.certified()
		})
	}
}

func TestACutOfAnEarlierReleaseStaysTheSameAfterALateAnswer(t *testing.T) {
	s := generateOld(t, history.Standard, history.MinChanges)
	s.startWitnesses()
	base := s.planted()
	s.grow(s.grow(base, "lost", 11, s.witnesses...), "also lost", 11, s.witnesses[1:]...)
	s.loseMirrors()
	s.options.CutAt, s.options.Sources.Locations = &base.Tree, []string{base.dir}
	setDown(true, s.witnesses[0])
	s.finishEarlierDraft(s.hearFirstWitness)
}

func TestKeysAtHandAddNothingToAWrongDraftThatATrusteeHasSigned(t *testing.T) {
	s := startOnMirrors(t)
	trustees := s.options.Signatures.AtHand
	s.draftWrongRoot()
	s.signApart(must(os.ReadFile(s.file(recovery.RecordFile))), 4)
	s.options.Signatures.AtHand = trustees
	if _, err := recovery.Run(t.Context(), s.options); err == nil || !strings.Contains(err.Error(), "do not follow from the log") {
		t.Fatalf("the run ends with: %v", err)
	} else if !strings.Contains(err.Error(), "--ruling") {
		t.Errorf("the way on loses the ruling with the draft: %v", err)
	}
	s.check(os.Remove(s.file(recovery.RecordFile)))
	s.options.Signatures.Copies = nil
	s.recover()
	s.checkPlanted()
}

func TestKeysAtHandFinishASoundDraftOfAnEarlierRelease(t *testing.T) {
	s := startOnMirrors(t)
	trustees := s.options.Signatures.AtHand
	s.draft()
	s.stripEnvelopes("drafts/*.decided")
	s.signApart(must(os.ReadFile(s.file(recovery.RecordFile))), 4)
	s.options.Signatures.AtHand = trustees[:1]
	s.waiting(recovery.RecordFile, 2)
	s.options.Signatures.AtHand = trustees[1:2]
	s.recover()
	s.checkPlanted()
}

// hideFalseSeal logs a false seal and then a true one, and returns the index of the first.
func hideFalseSeal(t *testing.T) (*scene, uint64) {
	s, in, _ := breakIn(t)
	seal := in.Size()
	s.check(in.Raw(entry.Seal(entry.Hash{1})))
	must(in.Log(s.rename("after it"), keys(s.Key(history.VictimKey))))
	s.save(in)
	s.options = s.attempt("second")
	return s, seal
}

func TestARecoveryReportsAFalseSealThatAnEarlierReleaseFound(t *testing.T) {
	s, seal := hideFalseSeal(t)
	must(s.audit(t.Context()))
	s.stripEnvelopes(workdir.SealsFile)
	if f := s.recover().Findings; !f.WrongSeal || f.FirstFalseSeal(seal) != seal || f.Seals.Checked.Size > 0 {
		t.Errorf("entry %d is a false seal; wrong_seal is %t, and the seals are %+v", seal, f.WrongSeal, f.Seals)
	}
}

func TestACheckOfTheSealsEndsOnlyTheAlarmsThatItDisproves(t *testing.T) {
	s, seal := hideFalseSeal(t)
	f := must(s.audit(t.Context())).Findings
	s.stripEnvelopes(workdir.SealsFile)
	for _, index := range []uint64{seal, f.Head.Size - 1} {
		s.check(findings.WrongSealAlarm(index).Record(s.options.Dir, f.Chain()))
	}
	for range 2 {
		if f := must(s.audit(t.Context())).Findings; len(f.Alarms) != 1 || f.Alarms[0].Index != seal || !f.WrongSeal {
			t.Errorf("only entry %d is a false seal; wrong_seal is %t, and the alarms are %v", seal, f.WrongSeal, f.Alarms)
		}
	}
}
