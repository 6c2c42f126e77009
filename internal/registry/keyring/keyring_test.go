package keyring

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// foundedKeyring is in an epoch whose one trustee is the key {9}.
func foundedKeyring(holder entry.HolderID) *Ring {
	k := New(holder)
	k.Open([]rules.Epoch{{Version: rules.Version, Trustees: entry.Trustees{Keys: []sig.PublicKey{{9}}, Threshold: 1}}}, 1)
	return k
}

func TestOnlyAManagerOrAnOrderMakesAKeyTheHoldersOwn(t *testing.T) {
	holder, other := entry.HolderID{1}, entry.HolderID{2}
	manager, clerk, key := sig.PublicKey{1}, sig.PublicKey{2}, sig.PublicKey{3}
	by := func(signer sig.PublicKey, seen uint64, op entry.Op) Step {
		return Step{Index: seen, Signers: []sig.PublicKey{signer}, Change: &entry.Change{Stamp: entry.Stamp{Seen: seen}, Op: op}}
	}
	add := &entry.AddContact{Holder: holder, Contact: entry.Contact{Key: key, Roles: entry.AllRoles}}
	bind := &entry.BindKeys{Bindings: []entry.Binding{{Holder: holder, Key: key}}}
	ordered, replacing, voided := by(sig.PublicKey{9}, 5, bind), by(sig.PublicKey{9}, 6, &entry.BindKeys{Bindings: []entry.Binding{{Holder: holder}}}), by(manager, 5, add)
	voided.SetAside = true
	promote := &entry.SetRole{Holder: holder, Key: clerk, Role: entry.RoleManage, Grant: true}
	need := func(n uint8) entry.Op { return &entry.SetThreshold{Holder: holder, Role: entry.RoleManage, Need: n} }
	promoted, raised, byBoth := by(manager, 2, promote), by(manager, 3, need(2)), by(manager, 5, add)
	byBoth.Signers = append(byBoth.Signers, clerk)

	for name, c := range map[string]struct {
		steps []Step
		own   bool
	}{
		"added by a manager":            {[]Step{by(manager, 5, add)}, true},
		"added by an editor":            {[]Step{by(clerk, 5, add)}, false},
		"added by itself":               {[]Step{by(key, 5, add)}, false},
		"added to another holder":       {[]Step{by(manager, 5, &entry.AddContact{Holder: other, Contact: add.Contact})}, false},
		"added by a new manager":        {[]Step{by(manager, 4, promote), by(clerk, 5, add)}, true},
		"added by a self-made manager":  {[]Step{by(clerk, 4, promote), by(clerk, 5, add)}, false},
		"added, and set aside":          {[]Step{voided}, false},
		"added again by a replay":       {[]Step{by(manager, 5, add), by(manager, 6, &entry.RemoveContact{Holder: holder, Key: key}), by(manager, 5, add)}, false},
		"removed by a stranger":         {[]Step{by(manager, 5, add), by(sig.PublicKey{8}, 6, &entry.RemoveContact{Holder: holder, Key: key})}, true},
		"added by one of two needed":    {[]Step{promoted, raised, by(manager, 5, add)}, false},
		"added by both that are needed": {[]Step{promoted, raised, byBoth}, true},
		"added after one lowered that":  {[]Step{promoted, raised, by(manager, 4, need(1)), by(manager, 5, add)}, false},
		"added after a stranger raised": {[]Step{by(key, 3, need(2)), by(manager, 5, add)}, true},
		"bound by an order":             {[]Step{ordered}, true},
		"bound without an order":        {[]Step{by(manager, 5, bind)}, false},
		"bound, and replaced by order ": {[]Step{ordered, replacing}, false},
	} {
		k := foundedKeyring(holder)
		k.state.PutContact(holder, manager, rules.Contact{Live: true, Roles: entry.AllRoles})
		k.state.PutContact(holder, clerk, rules.Contact{Live: true, Roles: entry.RoleEdit})
		for _, step := range c.steps {
			k.Take(&step)
		}
		if got := k.Has([]sig.PublicKey{key}); got != c.own {
			t.Errorf("a key %s counts: %t", name, got)
		}
	}
}
