package precheck

import (
	"strings"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
)

func TestADraftWithNoCountIsNotSaidToHaveChosenNone(t *testing.T) {
	for want, count := range map[string]*int{"does not say how many": nil, "chose that for 0": new(0)} {
		sale := &client.Change{Change: &entry.Change{Op: &entry.Transfer{}}, AsSeen: true, Assignments: count}
		if err := Objection(nil, sale, client.Loss{Assignments: 2}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
