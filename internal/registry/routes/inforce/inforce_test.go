package inforce

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

func TestAnAssignmentsOldFieldIsStillShownAndDelegatesNothing(t *testing.T) {
	prefix, _ := number.Parse("192.0.2.0/24")
	old := []state.Record{{Name: entry.Name{Kind: entry.KindAssignment, Range: prefix}, Range: prefix, Fields: map[string]string{routes.FieldNameServers: "ns.example.net"}}}
	if shown := Describing(old); len(shown) != 1 || len(shown[0].Fields) != 1 {
		t.Errorf("answers show %v", shown)
	}
	if counted := Among(old, entry.ImportedHolder("A"), func(number.Range) bool { return true }); len(counted) > 0 {
		t.Errorf("%v counts", counted)
	}
}
