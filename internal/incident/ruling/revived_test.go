package ruling

import (
	"slices"
	"testing"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/verdict"
)

func TestChangesThatAreAgreedToDoNotCrowdOutTheUndecided(t *testing.T) {
	const undecided = 3
	list := &revivals{f: new(findings.Findings)}
	for index := range uint64(verdict.MaxListed) {
		list.agreed = append(list.agreed, index)
	}
	for index := range uint64(verdict.MaxListed + undecided) {
		list.add(index, false, func() findings.Change { return findings.Change{Index: index} })
	}
	shown := slices.DeleteFunc(list.f.Revived, func(c findings.Change) bool { return c.Decision != "" })
	if len(shown) != undecided {
		t.Errorf("%d changes are undecided, and the list shows %d", list.f.RevivedUndecided, len(shown))
	}
}
