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
	holder  entry.HolderID
	members map[sig.PublicKey]membership
	// need is how many managers must sign a change of contacts, and needStamp that of its last write.
	need      int
	needStamp entry.Stamp
	// refused says that the holder enrolled without the trustees as its last resort.
	refused bool
}

// A membership is a key's place in a keyring. A removed key keeps one, so that logging
// its old addition again does not bring it back.
type membership struct {
	live  bool
	roles entry.Roles
	stamp entry.Stamp
}

func newKeyring(holder entry.HolderID) *keyring {
	return &keyring{holder: holder, members: map[sig.PublicKey]membership{}, need: 1}
}

// has reports whether one of the keys is a contact.
func (k *keyring) has(keys []sig.PublicKey) bool {
	return slices.ContainsFunc(keys, func(key sig.PublicKey) bool { return k.members[key].live })
}

// managedBy reports whether the keys, which differ, include enough managers to change the contacts.
func (k *keyring) managedBy(keys []sig.PublicKey) bool {
	managers := 0
	for _, key := range keys {
		if s := k.members[key]; s.live && s.roles&entry.RoleManage != 0 {
			managers++
		}
	}
	return managers >= max(k.need, 1)
}

func (k *keyring) setNeed(need uint8, stamp entry.Stamp) {
	if !stamp.Less(k.needStamp) {
		k.need, k.needStamp = int(need), stamp
	}
}

func (k *keyring) put(key sig.PublicKey, s membership) {
	if old, known := k.members[key]; !known || old.stamp.Less(s.stamp) {
		k.members[key] = s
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
			k.put(c.Key, membership{true, c.Roles, stamp})
		}
		k.setNeed(op.Setup.ManageThreshold, stamp)
		k.refused = !op.LastResort
	}
	e.order = e.order && !k.refused
	own = k.has(e.Signers)
	if e.Verdict != nil || !e.order && !k.managedBy(e.Signers) {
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
		k.put(op.Contact.Key, membership{true, op.Contact.Roles, stamp})
	case *entry.RemoveContact:
		k.put(op.Key, membership{stamp: stamp})
	case *entry.SetThreshold:
		if op.Role == entry.RoleManage {
			k.setNeed(op.Need, stamp)
		}
	case *entry.SetRole:
		s := k.members[op.Key]
		s.roles &^= op.Role
		if op.Grant {
			s.roles |= op.Role
		}
		if !stamp.Less(s.stamp) {
			k.members[op.Key] = s
		}
	}
}

func (k *keyring) bind(op *entry.BindKeys, stamp entry.Stamp) {
	if slices.Contains(op.Bindings, entry.Binding{Holder: k.holder}) {
		k.removeAll(stamp)
	}
	for _, b := range op.Bindings {
		if b.Holder == k.holder && !b.Replaces() {
			k.members[b.Key] = membership{true, entry.AllRoles, stamp}
		}
	}
}

func (k *keyring) removeAll(stamp entry.Stamp) {
	for key := range k.members {
		k.members[key] = membership{stamp: stamp}
	}
}

// open follows the founding or a recovery.
func (k *keyring) open(r *trust.Record) {
	stamp := entry.Stamp{Seen: r.Head.Size}
	for _, theft := range r.Ruling.Stolen {
		k.members[theft.Key] = membership{stamp: stamp}
	}
	if k.holder != entry.Pool {
		return
	}
	k.removeAll(stamp)
	k.setNeed(r.Pool.ManageThreshold, stamp)
	for _, c := range r.Pool.Contacts {
		k.members[c.Key] = membership{true, c.Roles, stamp}
	}
}
