package precheck

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

func TestAKeyThatCannotSignIsNotLeftAsTheOnlyManager(t *testing.T) {
	good, unusable := sig.KeyFromSeed([32]byte{1}).Public(), sig.PublicKey{1}
	holder := &state.Holder{ManageThreshold: 1, Contacts: []state.Contact{{Key: good, Roles: entry.AllRoles}, {Key: unusable, Roles: entry.AllRoles}}}
	if UsableManagers(holder, good) == nil {
		t.Error("the only key that can sign may be removed")
	}
	if err := UsableManagers(holder, unusable); err != nil {
		t.Errorf("removing the unusable key: %v", err)
	}
}
