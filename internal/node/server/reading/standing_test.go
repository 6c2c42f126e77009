package reading

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/state"
)

func TestNothingHasLeftForTheOldDatabase(t *testing.T) {
	keeper := &state.Holder{ID: entry.HolderID{1}, Handle: fields.OldDatabaseHandle, Fields: map[string]string{fields.OtherRegistry: fields.OldDatabase}}
	if registry, _ := Departed(keeper); registry != "" {
		t.Errorf("its numbers have left for %q", registry)
	}
}

func TestOnlyAHandleThatTheRegistrarApprovedSendsReadersElsewhere(t *testing.T) {
	written := map[string]string{fields.OtherRegistry: "arin", fields.OtherRDAP: "https://rdap.example/"}
	for handle, want := range map[string][2]string{"MEMBER": {}, "OTHER-REGISTRY-ARIN": {"arin", "https://rdap.example"}} {
		if registry, base := Departed(&state.Holder{ID: entry.HolderID{1}, Handle: handle, Fields: written}); [2]string{registry, base} != want {
			t.Errorf("%s has left for %q at %q, want %q", handle, registry, base, want)
		}
	}
}
