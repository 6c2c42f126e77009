// Package keyring works out a holder's contacts from the signed changes to them.
// The registry's own list will not do, since an intruder can write to that.
package keyring

import (
	"cmp"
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
}

// New returns the keyring before the log's first entry. The holder starts
// as an imported one does, and an enrolment replaces that.
func New(holder entry.HolderID) *Ring {
	k := &Ring{holder: holder, state: state.Empty().Begin()}
	k.state.PutHolder(holder, rules.Holder{Transfer: rules.Threshold{Need: 1}, Manage: rules.Threshold{Need: 1}, LastResort: true})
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

// Open enters the epochs that are in force at an entry.
func (k *Ring) Open(epochs []rules.Epoch, index uint64) {
	for ; k.opened < len(epochs) && epochs[k.opened].Index <= index; k.opened++ {
		rules.OpenEpoch(k.state, epochs[k.opened])
	}
}

// Has reports whether one of the keys is a contact.
func (k *Ring) Has(keys []sig.PublicKey) bool {
	return slices.ContainsFunc(keys, func(key sig.PublicKey) bool { return k.state.Contact(k.holder, key).Live })
}

// Holder returns the contacts and thresholds in the form of a lookup's answer.
func (k *Ring) Holder() *state.Holder {
	holder, _ := k.state.Holder(k.holder)
	listed := &state.Holder{
		ID: k.holder, TransferThreshold: int(holder.Transfer.Need), ManageThreshold: int(holder.Manage.Need), LastResort: holder.LastResort,
	}
	for key, contact := range k.state.Contacts(k.holder) {
		if contact.Live {
			listed.Contacts = append(listed.Contacts, state.Contact{Key: key, Roles: contact.Roles, Range: contact.Range})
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

// TakeFields follows a change to the holder's fields, which Take passes over, and reports whether it took effect.
func (k *Ring) TakeFields(s *Step) bool {
	op, ok := s.Change.Op.(*entry.SetFields)
	return ok && !s.SetAside && k.apply(s, op).Effect
}

func (k *Ring) apply(s *Step, op entry.Op) rules.Outcome {
	return rules.ApplyUpper(k.state, &rules.Act{Index: s.Index, ID: s.ID, Context: s.Change.Context, Stamp: s.Change.Stamp, Op: op, Signers: s.Signers})
}

// enrol takes the holder's enrolment, unless it has been taken. Its id is the holder's own, so
// nobody else can have written it, and it counts even if a recovery has set it aside.
func (k *Ring) enrol(s *Step, op *entry.Enrol) {
	holder, _ := k.state.Holder(k.holder)
	if s.ID != k.holder || holder.Last.Index != 0 {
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

// partOf returns what a change does to the holder's contacts, or nil.
func (k *Ring) partOf(s *Step) entry.Op {
	switch op := s.Change.Op.(type) {
	case *entry.RemoveContact, *entry.SetRole, *entry.AddContact, *entry.SetThreshold:
		return op
	case *entry.BindKeys:
		own := slices.DeleteFunc(slices.Clone(op.Bindings), func(b entry.Binding) bool { return b.Holder != k.holder })
		if len(own) > 0 {
			return &entry.BindKeys{Bindings: own}
		}
	}
	return nil
}
