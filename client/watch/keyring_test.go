package watch

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// foundedKeyring is in an epoch whose one trustee is the key {9}.
func foundedKeyring(holder entry.HolderID) *keyring {
	k := newKeyring(holder)
	k.open([]rules.Epoch{{Version: rules.Version, Trustees: entry.Trustees{Keys: []sig.PublicKey{{9}}, Threshold: 1}}}, 1)
	return k
}

func TestOnlyAManagerOrAnOrderMakesAKeyTheHoldersOwn(t *testing.T) {
	holder, other := entry.HolderID{1}, entry.HolderID{2}
	manager, clerk, key := sig.PublicKey{1}, sig.PublicKey{2}, sig.PublicKey{3}
	by := func(signer sig.PublicKey, seen uint64, op entry.Op) Event {
		return Event{Index: seen, Signers: []sig.PublicKey{signer}, change: &entry.Change{Stamp: entry.Stamp{Seen: seen}, Op: op}}
	}
	add := &entry.AddContact{Holder: holder, Contact: entry.Contact{Key: key, Roles: entry.AllRoles}}
	bind := &entry.BindKeys{Bindings: []entry.Binding{{Holder: holder, Key: key}}}
	ordered, replacing, voided := by(sig.PublicKey{9}, 5, bind), by(sig.PublicKey{9}, 6, &entry.BindKeys{Bindings: []entry.Binding{{Holder: holder}}}), by(manager, 5, add)
	ordered.order, replacing.order, voided.Verdict = true, true, &verdict.Verdict{}
	promote := &entry.SetRole{Holder: holder, Key: clerk, Role: entry.RoleManage, Grant: true}
	need := func(n uint8) entry.Op { return &entry.SetThreshold{Holder: holder, Role: entry.RoleManage, Need: n} }
	promoted, raised, byBoth := by(manager, 2, promote), by(manager, 3, need(2)), by(manager, 5, add)
	byBoth.Signers = append(byBoth.Signers, clerk)

	for name, c := range map[string]struct {
		steps []Event
		own   bool
	}{
		"added by a manager":            {[]Event{by(manager, 5, add)}, true},
		"added by an editor":            {[]Event{by(clerk, 5, add)}, false},
		"added by itself":               {[]Event{by(key, 5, add)}, false},
		"added to another holder":       {[]Event{by(manager, 5, &entry.AddContact{Holder: other, Contact: add.Contact})}, false},
		"added by a new manager":        {[]Event{by(manager, 4, promote), by(clerk, 5, add)}, true},
		"added by a self-made manager":  {[]Event{by(clerk, 4, promote), by(clerk, 5, add)}, false},
		"added, and set aside":          {[]Event{voided}, false},
		"added again by a replay":       {[]Event{by(manager, 5, add), by(manager, 6, &entry.RemoveContact{Holder: holder, Key: key}), by(manager, 5, add)}, false},
		"removed by a stranger":         {[]Event{by(manager, 5, add), by(sig.PublicKey{8}, 6, &entry.RemoveContact{Holder: holder, Key: key})}, true},
		"added by one of two needed":    {[]Event{promoted, raised, by(manager, 5, add)}, false},
		"added by both that are needed": {[]Event{promoted, raised, byBoth}, true},
		"added after one lowered that":  {[]Event{promoted, raised, by(manager, 4, need(1)), by(manager, 5, add)}, false},
		"added after a stranger raised": {[]Event{by(key, 3, need(2)), by(manager, 5, add)}, true},
		"bound by an order":             {[]Event{ordered}, true},
		"bound without an order":        {[]Event{by(manager, 5, bind)}, false},
		"bound, and replaced by order ": {[]Event{ordered, replacing}, false},
	} {
		k := foundedKeyring(holder)
		k.state.PutContact(holder, manager, rules.Contact{Live: true, Roles: entry.AllRoles})
		k.state.PutContact(holder, clerk, rules.Contact{Live: true, Roles: entry.RoleEdit})
		for _, step := range c.steps {
			k.take(&step)
		}
		if got := k.has([]sig.PublicKey{key}); got != c.own {
			t.Errorf("a key %s counts: %t", name, got)
		}
	}
}
