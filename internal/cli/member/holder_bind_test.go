package member

import (
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/precheck"
	"meridian.example/cadastre/internal/server"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
)

func TestBindingAKeyAgainUndoesNothing(t *testing.T) {
	key := trusttest.Key("ALICE").Public()
	add := func(contact entry.Contact) func(entry.HolderID) entry.Op {
		return func(id entry.HolderID) entry.Op { return &entry.AddContact{Holder: id, Contact: contact} }
	}
	remove := func(id entry.HolderID) entry.Op { return &entry.RemoveContact{Holder: id, Key: key} }
	for name, c := range map[string]struct {
		since       func(entry.HolderID) entry.Op
		binds, stop string
	}{
		"as it was":   {add(entry.Contact{Key: key, Roles: entry.AllRoles}), "ALICE", ""},
		"fewer roles": {add(entry.Contact{Key: key, Roles: entry.RoleEdit}), "ALICE", "already has 1 key"},
		"details":     {add(entry.Contact{Key: key, Roles: entry.AllRoles, Details: entry.Hash{1}}), "ALICE", "already has 1 key"},
		"removed":     {remove, "ALICE", "was removed"},
		"a new key":   {remove, "new", ""},
	} {
		r := servertest.New(t)
		alice := r.Member("ALICE", "10.1.0.0/16")
		// A leader would keep the only key from giving up its roles.
		change := r.Change(c.since(alice), "ALICE")
		r.Forge(change, change)
		for range 5 { // more than a page
			r.Do(&entry.SetFields{Holder: alice, Fields: entry.Fields{}.With("name", name)}, "trustee-0", "trustee-1", "trustee-2", "trustee-3")
		}
		op := &entry.BindKeys{Bindings: []entry.Binding{{Holder: alice, Key: trusttest.Key(c.binds).Public()}}}
		err := precheck.FirstKeys(t.Context(), clientOf(t, r, servertest.Serve(t, r, server.Config{Index: r.Index()})), op)
		if (err == nil) != (c.stop == "") || err != nil && !strings.Contains(err.Error(), c.stop) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestASavedBindingIsStillSavedWhenHistoriesFail(t *testing.T) {
	testenv.Slow(t)
	r := servertest.New(t)
	alice, trustees := r.Member("ALICE", "10.1.0.0/16"), []string{"trustee-0", "trustee-1", "trustee-2", "trustee-3"}
	key := trusttest.Key("bound").Public()
	bind := &entry.BindKeys{Bindings: []entry.Binding{{Holder: alice, Key: key}}}
	r.Do(&entry.RemoveContact{Holder: alice, Key: trusttest.Key("ALICE").Public()}, trustees...)
	saved := &client.Change{Change: r.Change(bind, trustees...)}
	r.Do(bind, trustees...)
	r.Do(&entry.RemoveContact{Holder: alice, Key: key}, trustees...)
	if err := submitDraft(t, lacking(t, r, api.PathHistory), saved); err != nil {
		t.Error(err)
	}
}
