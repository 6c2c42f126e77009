package keyring

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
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
	for name, steps := range map[string][]Step{
		"an order":                    {bound, removed, bound},
		"a grant":                     {granted, revoked, granted, by(clerk, 13, add)},
		"a change of another context": {elsewhere},
	} {
		k := foundedKeyring(holder)
		k.state.PutContact(holder, manager, rules.Contact{Live: true, Roles: entry.AllRoles})
		k.state.PutContact(holder, clerk, rules.Contact{Live: true, Roles: entry.RoleEdit})
		for i, step := range steps {
			step.Index = 10 + uint64(i)
			k.Take(&step)
		}
		if k.Has([]sig.PublicKey{key}) {
			t.Errorf("%s, logged again, made a key count", name)
		}
	}
}
