package watch

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A keyring is the keys that a holder itself, or the trustees, made its contacts.
// The registry's own list will not do, since an intruder can write to that.
type keyring struct {
	holder entry.HolderID
	seats  map[sig.PublicKey]seat
}

// A seat is a key's place in a keyring. A removed key keeps one, so that logging
// its old addition again does not bring it back.
type seat struct {
	live  bool
	roles entry.Roles
	stamp entry.Stamp
}

func newKeyring(holder entry.HolderID) *keyring {
	return &keyring{holder, map[sig.PublicKey]seat{}}
}

// has reports whether one of the keys is a contact with all of these roles.
func (k *keyring) has(keys []sig.PublicKey, roles entry.Roles) bool {
	return slices.ContainsFunc(keys, func(key sig.PublicKey) bool {
		return k.seats[key].live && k.seats[key].roles&roles == roles
	})
}

func (k *keyring) put(key sig.PublicKey, s seat) {
	if old, known := k.seats[key]; !known || old.stamp.Less(s.stamp) {
		k.seats[key] = s
	}
}

// take follows one event, and reports whether a contact signed it.
func (k *keyring) take(e *Event) (own bool) {
	if e.record != nil {
		k.open(e.record)
		return true
	}
	stamp := e.change.Stamp
	if op, ok := e.change.Op.(*entry.Enrol); ok && e.ID == k.holder {
		for _, c := range op.Setup.Contacts {
			k.put(c.Key, seat{true, c.Roles, stamp})
		}
	}
	own = k.has(e.Signers, 0)
	if e.Verdict != nil || !e.order && !k.has(e.Signers, entry.RoleManage) {
		return own
	}
	if e.order { // it outranks whatever the holder's keys wrote while it was being signed
		stamp = entry.Stamp{Seen: e.Index}
	}
	if op, ok := e.change.Op.(*entry.BindKeys); ok && e.order {
		k.bind(op, stamp)
	} else if slices.Contains(e.change.Parties(), k.holder) {
		k.manage(e.change.Op, stamp)
	}
	return own
}

func (k *keyring) manage(op entry.Op, stamp entry.Stamp) {
	switch op := op.(type) {
	case *entry.AddContact:
		k.put(op.Contact.Key, seat{true, op.Contact.Roles, stamp})
	case *entry.RemoveContact:
		k.put(op.Key, seat{stamp: stamp})
	case *entry.SetRole:
		s := k.seats[op.Key]
		s.roles &^= op.Role
		if op.Grant {
			s.roles |= op.Role
		}
		if !stamp.Less(s.stamp) {
			k.seats[op.Key] = s
		}
	}
}

func (k *keyring) bind(op *entry.BindKeys, stamp entry.Stamp) {
	if slices.Contains(op.Bindings, entry.Binding{Holder: k.holder}) {
		k.removeAll(stamp)
	}
	for _, b := range op.Bindings {
		if b.Holder == k.holder && !b.Replaces() {
			k.seats[b.Key] = seat{true, entry.AllRoles, stamp}
		}
	}
}

func (k *keyring) removeAll(stamp entry.Stamp) {
	for key := range k.seats {
		k.seats[key] = seat{stamp: stamp}
	}
}

// open follows the founding or a recovery.
func (k *keyring) open(r *trust.Record) {
	stamp := entry.Stamp{Seen: r.Head.Size}
	for _, theft := range r.Ruling.Stolen {
		k.seats[theft.Key] = seat{stamp: stamp}
	}
	if k.holder != entry.Pool {
		return
	}
	k.removeAll(stamp)
	for _, c := range r.Pool.Contacts {
		k.seats[c.Key] = seat{true, c.Roles, stamp}
	}
}
