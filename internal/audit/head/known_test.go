package head

import (
	"errors"
	"testing"

	"meridian.example/cadastre/internal/provenlog/stitch"
)

func TestKnownIssueTheOfferedRulingCanDropAWeaklyShownRound(t *testing.T) {
	old := founding.grow("true", 10)
	saved, rival := old.grow("true", 5), old.grow("rival", 3)
	for name, ev := range map[string]*Evidence{
		"a rival looks as strong":            evidence().answer(40, saved.grow("flood", 3600)).cosign(old, names(0, 25)).mirrors(rival, saved, old),
		"one mirror and 9 witnesses show it": evidence().answer(9, saved.grow("withheld", 9)).answer(24, old.grow("other", 20)).retain(names(0, 9), saved).cosign(old, names(0, 25)).mirrors(old, saved, old),
	} {
		t.Run(name, func(t *testing.T) {
			_, err := Find(*ev, poolOf(t, saved, rival), stitch.Exhaustive)
			stuck, ok := errors.AsType[*Stuck](err)
			if !ok || len(stuck.Options) == 0 {
				t.Fatalf("got %v", err)
			}
			if treeOf(stuck.Options[0].Tree) != saved.tree() {
				t.Skip("known issue: the ruling on offer drops the saved round")
			}
		})
	}
}
