package member

import (
	"io"
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/registry/precheck"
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
		err := precheck.StillWanted(t.Context(), io.Discard, clientOf(t, r, r.URL()), client.Bundle{{Change: r.Change(op)}}, false)[0]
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

func TestNoHistoryHidesARemovedKeyFromABinding(t *testing.T) {
	for name, removals := range map[string][]string{
		"removed":  {"contact remove ALICE ALICE.key"},
		"replaced": {"contact replace ALICE second.key", "contact remove ALICE second.key"},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			if name == "removed" {
				d.replica = servertest.Serve(t, d.Registry, server.Config{Index: d.Index(uint64(d.View().Tree.N))})
			}
			for _, removal := range removals {
				d.must(removal + byTrustees)
			}
			d.refuses("holder bind ALICE="+keyOf("ALICE").String()+" --out bind.change", "was removed")
			d.write("bind.change", d.drafts(&entry.BindKeys{Bindings: []entry.Binding{{Holder: d.alice, Key: keyOf("ALICE")}}})[0].Marshal())
			d.refuses("change submit bind.change"+byTrustees, "was removed")
			d.must("holder bind ALICE=" + keyOf("new").String() + byTrustees)
		})
	}
}
