package audit

import (
	"testing"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
)

// An audit notes no ruling that names no change, so its progress, with the whole draft's digest, stands in.
func TestARulingThatOnlyDecidesOnIrregularChangesIsNotLeftOutOfItself(t *testing.T) {
	draft := ruling.Draft{Irregular: findings.Void}
	tried := TriedRuling{Digest: draft.Digest()}
	if same, none := tried.IsLeftOutOf(draft), tried.IsLeftOutOf(ruling.Draft{}); same || !none {
		t.Errorf("it is left out of the same ruling: %t; of none: %t", same, none)
	}
}
