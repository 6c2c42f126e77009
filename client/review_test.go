package client

import (
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
)

// A later dump can move an organisation's key to another holder, and a handle can be given up and taken.
func TestAnImportedNameIsNotShownAsAPartysHandle(t *testing.T) {
	for name, id := range map[string]entry.HolderID{"ORG-MOVED": entry.ImportedOrganisation("ORG-MOVED"), "RENAMED": entry.ImportedHolder("RENAMED")} {
		change := &Change{Change: &entry.Change{Op: &entry.SetFields{Holder: id}}, Handles: []string{name}}
		if party := change.Review().Parties[0]; party.Handle != "" || !strings.Contains(party.String(), `imported as "`+name+`"`) {
			t.Errorf("the party is shown as %s", party)
		}
	}
}
