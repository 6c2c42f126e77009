package recovery_test

import (
	"testing"

	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/history"
)

// These tests are expected to fail, and are skipped when they do.

// See journal/bugs/bare-copy-is-weighed-only-at-its-end.md.
func TestKnownIssueABareCopyIsWeighedOnlyAtItsEnd(t *testing.T) {
	s := start(t, history.Standard)
	base := s.planted()
	saved := s.grow(base, "saved", 5)
	s.hideByFlood(base, saved)
	s.lose(s.mirrors[2])
	s.options.Sources.Locations = []string{s.grow(saved, "refused", 900).dir}
	if refusal, _ := s.refused(audit.Scattered); refusal.GiveUp != nil && refusal.GiveUp.KeepAtLeast < saved.Size {
		t.Skipf("known issue: a source has %d entries that may have been saved, and the offer keeps %d", saved.Size, refusal.GiveUp.KeepAtLeast)
	}
}

// See journal/bugs/holes-are-agreed-to-by-size.md.
func TestKnownIssueACopyThatEndsInAHoleIsAgreedToBySizeAlone(t *testing.T) {
	s := start(t, history.Standard)
	base := s.planted()
	saved, long := s.hideSavedEntries(base, false)
	s.withoutHonestMirrors()
	// The junk parts from the saved round inside the hole.
	const inHole = 8
	junk := s.grow(s.grow(base, "saved", int(saved.Size-base.Size)-inHole), "junk", inHole)
	s.options.Sources.Locations = []string{junk.dir}
	s.options.Ruling = s.choose(audit.MissingEntries, long.Tree)
	holes, _ := s.refused(audit.Undecided)
	s.options.Ruling.GiveUp = *holes.GiveUp
	s.draft()
	s.passesOnlyWith(junk.Size, junk.dir)
	if len(s.faultsAgreeing([]uint64{junk.Size}, unedited, saved.dir).Wrong) == 0 {
		t.Skip("known issue: the trustee agreed to lose a junk copy, and the check passes the loss of a saved one of its size")
	}
}
