package audit

import (
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir/saved"
)

func TestAnAuditThatGoesOnFromAWaypointIsNoTrial(t *testing.T) {
	a := Auditor{Request: Request{Purpose: ForOperator, Draft: ruling.Draft{Void: []ruling.DraftVoid{{Index: new(uint64(1 << 22))}}}}}
	for _, isWaypoint := range []bool{false, true} {
		if got := a.isTrial(&saved.Progress{Tree: checkpoint.Tree{Size: 1 << 21}, IsWaypoint: isWaypoint}); got == isWaypoint {
			t.Errorf("from a waypoint is %t, and a trial is %t", isWaypoint, got)
		}
	}
}
