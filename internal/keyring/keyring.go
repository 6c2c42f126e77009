// Package keyring works out a holder's contacts from the signed changes to them.
// The registry's own list will not do, since an intruder can write to that.
package keyring

import (
	"cmp"
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A Step is a logged change.
type Step struct {
	Index  uint64
	ID     entry.ID
	Change *entry.Change
	// Signers are the keys whose signatures are good.
	Signers []sig.PublicKey
	// SetAside says that a recovery has undone it.
	SetAside bool
	// Unrivalled says that it is no copy, and that nothing before the ring's list outranks it.
	Unrivalled bool
}

// BearsOn reports whether op can change a holder's contacts or thresholds.
func BearsOn(op entry.Op) bool {
	switch op.(type) {
	case *entry.Enrol, *entry.AddContact, *entry.RemoveContact, *entry.SetRole, *entry.SetThreshold, *entry.BindKeys:
		return true
	}
	return false
}

// A Ring is the keys that a holder itself, or the trustees, made its contacts.
// The rules are applied afresh, to a state that has this holder alone.
type Ring struct {
	holder entry.HolderID
	state  *state.Txn
	// opened is how many epochs the state has entered.
	opened int
	// listedAt is the entry at which the contacts were copied from a list, or 0.
	listedAt uint64
}

// New returns the keyring before the log's first entry. The holder starts
// as an imported one does, and an enrolment replaces that.
func New(holder entry.HolderID) *Ring {
	k := &Ring{holder: holder, state: state.Empty().Begin()}
	k.setHolder(1, 1, true)
	return k
}

// Before returns the keyring just before an entry, from the steps below it, which it sorts.
func Before(index uint64, holder entry.HolderID, epochs []rules.Epoch, steps []Step) *Ring {
	slices.SortFunc(steps, func(a, b Step) int { return cmp.Compare(a.Index, b.Index) })
	k := New(holder)
	for i := range steps {
		k.Open(epochs, steps[i].Index)
		k.Take(&steps[i])
	}
	k.Open(epochs, index)
	return k
}

func (k *Ring) setHolder(transfer, manage int, lastResort bool) {
	k.state.PutHolder(k.holder, rules.Holder{
		Transfer: rules.Threshold{Need: uint8(transfer)}, Manage: rules.Threshold{Need: uint8(manage)}, LastResort: lastResort,
	})
}

// Listed returns the keyring at an entry, with a list's contacts and thresholds.
func Listed(listed *state.Holder, epochs []rules.Epoch, index uint64) *Ring {
	k := New(listed.ID)
	k.Open(epochs, index)
	k.listedAt = index
	k.setHolder(max(listed.TransferThreshold, 1), max(listed.ManageThreshold, 1), listed.LastResort)
	for key := range maps.Collect(k.state.Contacts(k.holder)) { // the pool's, from its epoch record
		k.state.PutContact(k.holder, key, rules.Contact{Floor: entry.Stamp{Seq: 1}})
	}
	for _, c := range listed.Contacts {
		k.state.PutContact(k.holder, c.Key, rules.Contact{Live: true, Roles: c.Roles})
	}
	return k
}

// Open enters the epochs whose records lie below an entry.
func (k *Ring) Open(epochs []rules.Epoch, index uint64) {
	for ; k.opened < len(epochs) && epochs[k.opened].Index < index; k.opened++ {
		rules.OpenEpoch(k.state, epochs[k.opened])
	}
}

// Has reports whether one of the keys is a contact.
func (k *Ring) Has(keys []sig.PublicKey) bool {
	return slices.ContainsFunc(keys, func(key sig.PublicKey) bool { return k.state.Contact(k.holder, key).Live })
}

// CanTransfer reports whether the keys, which are distinct, meet the holder's transfer threshold.
func (k *Ring) CanTransfer(keys []sig.PublicKey) bool {
	have := 0
	for _, key := range keys {
		if contact := k.state.Contact(k.holder, key); contact.Live && contact.Roles&entry.RoleTransfer != 0 {
			have++
		}
	}
	holder, _ := k.state.Holder(k.holder)
	return have >= holder.Need(entry.RoleTransfer)
}

// LastResort reports whether the trustees may act for the holder.
func (k *Ring) LastResort() bool {
	holder, _ := k.state.Holder(k.holder)
	return holder.LastResort
}

// Holder returns the contacts and thresholds in the form of a lookup's answer.
func (k *Ring) Holder() *state.Holder {
	holder, _ := k.state.Holder(k.holder)
	listed := &state.Holder{
		ID: k.holder, TransferThreshold: int(holder.Transfer.Need), ManageThreshold: int(holder.Manage.Need), LastResort: holder.LastResort,
	}
	for key, contact := range k.state.Contacts(k.holder) {
		if contact.Live {
			listed.Contacts = append(listed.Contacts, state.Contact{Key: key, Roles: contact.Roles})
		}
	}
	return listed
}

// Take follows one change, in the epoch that is open, and reports whether a contact signed it.
func (k *Ring) Take(s *Step) (own bool) {
	if op, ok := s.Change.Op.(*entry.Enrol); ok {
		k.enrol(s, op)
	}
	own = k.Has(s.Signers)
	if op := k.partOf(s); op != nil && !s.SetAside {
		k.apply(s, op)
	}
	return own
}

// Doubt is Take for a ring that may have the wrong managers, and so cannot tell whether a change
// applies. The ring loses whatever the change could take away, and gains nothing.
func (k *Ring) Doubt(s *Step) (own bool) {
	if s.SetAside || s.Change.Op.Code() == entry.CodeEnrol {
		return k.Take(s)
	}
	own = k.Has(s.Signers)
	switch op := s.Change.Op.(type) {
	case *entry.RemoveContact:
		k.remove(op.Key)
	case *entry.AddContact:
		k.keepRoles(op.Contact.Key, op.Contact.Roles)
	case *entry.SetRole:
		if !op.Grant {
			k.keepRoles(op.Key, ^op.Role)
		}
	case *entry.SetThreshold:
		k.raise(op.Role, op.Need)
	case *entry.BindKeys:
		if slices.ContainsFunc(op.Bindings, func(b entry.Binding) bool { return b.Holder == k.holder && b.Replaces() }) {
			k.Limit(&state.Holder{})
		}
	}
	return own
}

// Limit takes from the ring every key and power that a list does not give.
func (k *Ring) Limit(listed *state.Holder) {
	for key := range maps.Collect(k.state.Contacts(k.holder)) {
		if i := slices.IndexFunc(listed.Contacts, func(c state.Contact) bool { return c.Key == key }); i >= 0 {
			k.keepRoles(key, listed.Contacts[i].Roles)
		} else {
			k.remove(key)
		}
	}
	k.raise(entry.RoleTransfer, uint8(listed.TransferThreshold))
	k.raise(entry.RoleManage, uint8(listed.ManageThreshold))
}

func (k *Ring) remove(key sig.PublicKey) {
	if contact := k.state.Contact(k.holder, key); contact.Live {
		k.state.PutContact(k.holder, key, rules.Contact{Floor: contact.Floor})
	}
}

func (k *Ring) keepRoles(key sig.PublicKey, roles entry.Roles) {
	if contact := k.state.Contact(k.holder, key); contact.Live {
		contact.Roles &= roles
		k.state.PutContact(k.holder, key, contact)
	}
}

func (k *Ring) raise(role entry.Roles, need uint8) {
	holder, _ := k.state.Holder(k.holder)
	threshold := &holder.Manage
	if role == entry.RoleTransfer {
		threshold = &holder.Transfer
	}
	threshold.Need = max(threshold.Need, need)
	k.state.PutHolder(k.holder, holder)
}

func (k *Ring) apply(s *Step, op entry.Op) {
	rules.ApplyUpper(k.state, &rules.Act{Index: s.Index, ID: s.ID, Context: s.Change.Context, Stamp: s.Change.Stamp, Op: op, Signers: s.Signers})
}

// enrol takes the holder's enrolment, unless it has been taken. Its id is the holder's own, so
// nobody else can have written it, and it counts even if a recovery has set it aside.
func (k *Ring) enrol(s *Step, op *entry.Enrol) {
	holder, _ := k.state.Holder(k.holder)
	if s.ID != k.holder || holder.Last.Index != 0 || k.mayBeCopy(s) {
		return
	}
	stamp := s.Change.Stamp
	holder.Manage = rules.Threshold{Need: max(op.Setup.ManageThreshold, 1), Stamp: stamp}
	holder.Transfer = rules.Threshold{Need: max(op.Setup.TransferThreshold, 1), Stamp: stamp}
	holder.LastResort, holder.Last.Index = op.LastResort, s.Index
	k.state.PutHolder(k.holder, holder)
	for _, c := range op.Setup.Contacts {
		k.state.PutContact(k.holder, c.Key, rules.Contact{Live: true, Roles: c.Roles, Floor: stamp})
	}
}

func (k *Ring) mayBeCopy(s *Step) bool { return s.Change.Stamp.Seen < k.listedAt && !s.Unrivalled }

// partOf returns what a change does to the holder's contacts, or nil. A list has no
// stamps, so a change that was signed before it, and may be a copy, can only take away.
func (k *Ring) partOf(s *Step) entry.Op {
	mayBeCopy := k.mayBeCopy(s)
	switch op := s.Change.Op.(type) {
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
