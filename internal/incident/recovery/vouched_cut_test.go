package recovery_test

import (
	"strings"
	"testing"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
)

func TestACopyWithoutANoteIsAmongTheCutsAsFarAsTheWitnessesVouchForIt(t *testing.T) {
	for name, begin := range map[string]func(*testing.T, string) *scene{"new kind": start, "old kind": startOld} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, history.Standard)
			base := s.planted()
			lost := s.grow(base, "lost", 5)
			if s.chain.Current().Escrows() {
				lost = s.signedBy(lost, s.mirrors...)
			}
			s.cosign(base, lost, s.witnesses...)
			// The intruder has added to the backup, and signed it anew.
			backup := s.withNote(s.grow(base, "forged", 3))
			s.options.Sources.Locations = []string{backup}
			for _, m := range s.mirrors {
				failAfterRollCall(m)
				s.options.Sources.SkipMirrors = append(s.options.Sources.SkipMirrors, m.name)
			}
			refusal, _ := s.refused(findings.MissingEntries)
			if longest := refusal.Cuts[len(refusal.Cuts)-1]; longest != plain(base) {
				t.Fatalf("the witnesses vouch for %d entries of the backup, and the cuts are %v", base.Size, refusal.Cuts)
			}
			if warnings := s.draftCut(refusal.Cuts[0].Tree, backup); !strings.Contains(warnings, base.Root.String()) {
				t.Errorf("a trustee who takes the shorter cut is told only: %s", warnings)
			}
			s.options.Dir = s.TempDir()
			setDown(false, s.mirrors...)
			s.cutAt(base)
		})
	}
}

func TestACutAtTheHeadThatTheAnswersSettleGivesNothingUp(t *testing.T) {
	s := startOnMirrors(t)
	base := s.planted()
	s.cosign(base, s.escrow(s.grow(base, "open", 7), s.mirrors[:2]...), s.witnesses[:3]...)
	s.options.CutAt = &base.Tree
	s.recoverAt(base)
	if f := must(findings.Read(s.options.Dir)); f.AtRisk != nil {
		t.Errorf("the findings put %v at risk", f.AtRisk)
	}
}
