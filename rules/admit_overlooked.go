package rules

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

// Overlooked is a leader's memory of the writes that a holder or a contact no longer names as its last, though the
// key that wrote over them had not seen them. A threshold, a removal or a revocation is admitted all the same, but
// must not vouch for that key's next change, as its other writes do. From version 7 the state says so itself: see Write.Over.
type Overlooked map[contactOrHolder]Write

// contactOrHolder has the zero key for the holder itself.
type contactOrHolder struct {
	holder entry.HolderID
	key    sig.PublicKey
}

// Note is called for each admitted change, before it is applied to r.
func (o Overlooked) Note(r Reader, a *Act) {
	if r.Meta().since7() {
		return
	}
	var object contactOrHolder
	switch op := a.Op.(type) {
	case *entry.SetThreshold:
		object = contactOrHolder{holder: op.Holder}
	case *entry.AddContact:
		object = contactOrHolder{op.Holder, op.Contact.Key}
	case *entry.RemoveContact:
		object = contactOrHolder{op.Holder, op.Key}
	case *entry.SetRole:
		object = contactOrHolder{op.Holder, op.Key}
	default:
		return
	}
	last := r.Contact(object.holder, object.key).Last
	if a.Op.Code() == entry.CodeSetThreshold {
		holder, _ := r.Holder(object.holder)
		last = holder.Last
	}
	if a.write(false).overlooks(last, a.Stamp) {
		o[object] = last
	}
}

// unseenOn is unseen, also for a write to the object that was overlooked.
func (m admission) unseenOn(object contactOrHolder, last Write, highest entry.Stamp) error {
	if err := m.unseen(last, highest); err != nil {
		return err
	}
	return m.unseen(m.a.Overlooked[object], highest)
}
