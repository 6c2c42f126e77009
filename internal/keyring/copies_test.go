package keyring

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

func TestAChangeLoggedAgainBringsNoKeyBack(t *testing.T) {
	holder := entry.HolderID{1}
	manager, clerk, key, trustee := sig.PublicKey{1}, sig.PublicKey{2}, sig.PublicKey{3}, sig.PublicKey{9}
	by := func(signer sig.PublicKey, seen uint64, op entry.Op) Step {
		return Step{Signers: []sig.PublicKey{signer}, Change: &entry.Change{Stamp: entry.Stamp{Seen: seen}, Op: op}}
	}
	add := &entry.AddContact{Holder: holder, Contact: entry.Contact{Key: key, Roles: entry.AllRoles}}
	bound := by(trustee, 10, &entry.BindKeys{Bindings: []entry.Binding{{Holder: holder, Key: key}}})
	removed := by(manager, 11, &entry.RemoveContact{Holder: holder, Key: key})
	granted := by(manager, 10, &entry.SetRole{Holder: holder, Key: clerk, Role: entry.RoleManage, Grant: true})
	revoked := by(manager, 11, &entry.SetRole{Holder: holder, Key: clerk, Role: entry.RoleManage})
	elsewhere := by(manager, 10, add)
	elsewhere.Change.Context = entry.Hash{1}
	listed := &state.Holder{ID: holder, ManageThreshold: 1, LastResort: true, Contacts: []state.Contact{
		{Key: manager, Roles: entry.AllRoles}, {Key: clerk, Roles: entry.RoleEdit},
	}}
	epochs := []rules.Epoch{{Version: rules.Version, Trustees: entry.Trustees{Keys: []sig.PublicKey{trustee}, Threshold: 1}}}

	for name, c := range map[string]struct {
		start uint64
		steps []Step
	}{
		"an order":                     {10, []Step{bound, removed, bound}},
		"a grant":                      {10, []Step{granted, revoked, granted, by(clerk, 13, add)}},
		"a change of another context":  {10, []Step{elsewhere}},
		"an order from before a watch": {20, []Step{bound}},
		"an addition from before":      {20, []Step{by(manager, 10, add)}},
	} {
		k := Listed(listed, epochs, c.start)
		for i, step := range c.steps {
			step.Index = c.start + uint64(i)
			k.Take(&step)
		}
		if k.Has([]sig.PublicKey{key}) {
			t.Errorf("%s, logged again, made a key count", name)
		}
	}
}
