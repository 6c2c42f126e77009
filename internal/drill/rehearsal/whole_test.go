package rehearsal

import (
	"testing"

	"meridian.example/cadastre/internal/drill/history"
)

func TestEmptyNodesBecomeWholeFromURLs(t *testing.T) {
	// Its packs are large enough to be checked only after writes resume.
	o := generate(t, history.Options{Changes: 70_000, Attack: history.Standard, Seed: 1, DocumentSize: 8 << 10})
	o.UntilWhole = true
	r := rehearse(t, o)
	expectRight(t, r)
	if r.Whole == nil || r.Whole.Replica == 0 || r.Whole.Mirror == 0 || r.DocumentsFinal < r.Phases.Recover {
		t.Errorf("the seed came at %.2f s, the report at %.2f s, and then %+v", r.Phases.Recover, r.DocumentsFinal, r.Whole)
	}
}
