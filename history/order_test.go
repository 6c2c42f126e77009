package history_test

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
)

func TestChangeOfAHolderThatRefusedLastResortIsNoOrder(t *testing.T) {
	r := servertest.New(t)
	contact := entry.Contact{Key: trusttest.Key("own").Public(), Roles: entry.AllRoles}
	id := r.Do(&entry.Enrol{
		Fields: entry.Fields{}.With(entry.FieldHandle, "OWN"),
		Setup:  entry.Setup{Contacts: []entry.Contact{contact}, TransferThreshold: 1, ManageThreshold: 1},
	}, "own", "registrar")
	r.Do(&entry.SetFields{Holder: id, Fields: entry.Fields{}.With("descr", "Own")}, "own", "trustee-1", "trustee-2", "trustee-3")
	if items, _ := ask(t, r, "own", 100); items[0].Order || !items[0].Trustees {
		t.Errorf("the holder's own change shows as %+v", items[0])
	}
}
