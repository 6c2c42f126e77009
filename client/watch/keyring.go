package watch

import (
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A keyring is the keys that a holder itself, or the trustees, made its contacts.
// The registry's own list will not do, since an intruder can write to that. So the
// rules are applied afresh, to a state that has this holder alone.
type keyring struct {
	holder entry.HolderID
	state  *state.Txn
	// opened is how many epochs the state has entered.
	opened int
	// listedAt is the entry at which the contacts were copied from a list, or 0.
	listedAt uint64
}

// newKeyring returns the keyring before the log's first entry. The holder starts
// as an imported one does, and an enrolment replaces that.
func newKeyring(holder entry.HolderID) *keyring {
	k := &keyring{holder: holder, state: state.Empty().Begin()}
	k.setHolder(1, true)
	return k
}

func (k *keyring) setHolder(need int, lastResort bool) {
	k.state.PutHolder(k.holder, rules.Holder{Transfer: rules.Threshold{Need: 1}, Manage: rules.Threshold{Need: uint8(need)}, LastResort: lastResort})
}

// listedKeyring returns the keyring at an entry, with a list's contacts and threshold.
func listedKeyring(listed *state.Holder, epochs []rules.Epoch, index uint64) *keyring {
	k := newKeyring(listed.ID)
	k.open(epochs, index)
	k.listedAt = index
	k.setHolder(max(listed.ManageThreshold, 1), listed.LastResort)
	for key := range maps.Collect(k.state.Contacts(k.holder)) { // the pool's, from its epoch record
		k.state.PutContact(k.holder, key, rules.Contact{Floor: entry.Stamp{Seq: 1}})
	}
	for _, c := range listed.Contacts {
		k.state.PutContact(k.holder, c.Key, rules.Contact{Live: true, Roles: c.Roles})
	}
	return k
}

// open enters the epochs whose records lie below an entry.
func (k *keyring) open(epochs []rules.Epoch, index uint64) {
	for ; k.opened < len(epochs) && epochs[k.opened].Index < index; k.opened++ {
		rules.OpenEpoch(k.state, epochs[k.opened])
	}
}

// has reports whether one of the keys is a contact.
func (k *keyring) has(keys []sig.PublicKey) bool {
	return slices.ContainsFunc(keys, func(key sig.PublicKey) bool { return k.state.Contact(k.holder, key).Live })
}

// take follows one change, in the epoch that is open, and reports whether a contact signed it.
func (k *keyring) take(e *Event) (own bool) {
	if op, ok := e.change.Op.(*entry.Enrol); ok {
		k.enrol(e, op)
	}
	holder, _ := k.state.Holder(k.holder)
	e.order = e.order && holder.LastResort
	own = k.has(e.Signers)
	if op := k.partOf(e.change); op != nil && e.Verdict == nil {
		k.apply(e, op)
	}
	return own
}

func (k *keyring) apply(e *Event, op entry.Op) {
	rules.ApplyUpper(k.state, &rules.Act{Index: e.Index, ID: e.ID, Context: e.change.Context, Stamp: e.change.Stamp, Op: op, Signers: e.Signers})
}

// enrol takes the holder's enrolment, unless it has been taken. Its id is the holder's own, so
// nobody else can have written it, and it counts even if a recovery has set it aside.
func (k *keyring) enrol(e *Event, op *entry.Enrol) {
	holder, _ := k.state.Holder(k.holder)
	if e.ID != k.holder || holder.Last.Index != 0 || e.change.Stamp.Seen < k.listedAt {
		return
	}
	stamp := e.change.Stamp
	holder.Manage = rules.Threshold{Need: max(op.Setup.ManageThreshold, 1), Stamp: stamp}
	holder.LastResort, holder.Last.Index = op.LastResort, e.Index
	k.state.PutHolder(k.holder, holder)
	for _, c := range op.Setup.Contacts {
		k.state.PutContact(k.holder, c.Key, rules.Contact{Live: true, Roles: c.Roles, Floor: stamp})
	}
}

// partOf returns what a change does to the holder's contacts, or nil. A list has no
// stamps, so a change that was signed before it, and may be a copy, can only take away.
func (k *keyring) partOf(c *entry.Change) entry.Op {
	mayBeCopy := c.Stamp.Seen < k.listedAt
	switch op := c.Op.(type) {
	case *entry.RemoveContact:
		return op
	case *entry.SetRole:
		if !mayBeCopy || !op.Grant {
			return op
		}
	case *entry.AddContact, *entry.SetThreshold:
		if !mayBeCopy {
			return op
		}
	case *entry.BindKeys:
		own := slices.DeleteFunc(slices.Clone(op.Bindings), func(b entry.Binding) bool {
			return b.Holder != k.holder || mayBeCopy && !b.Replaces()
		})
		if len(own) > 0 {
			return &entry.BindKeys{Bindings: own}
		}
	}
	return nil
}
