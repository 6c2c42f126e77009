package rules

import (
	"encoding/binary"
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// Signatories are one holder and its live contacts, for a caller that has no whole state or asks about a future one.
type Signatories struct {
	ID       entry.HolderID
	Holder   Holder
	Contacts map[sig.PublicKey]Contact
}

// Suffice reports whether keys are all that the rules ask of this holder for op: its roles, its thresholds and its demand.
func (s Signatories) Suffice(op entry.Op, keys []sig.PublicKey) bool {
	party := Party{Transfer: s.Holder.Need(entry.RoleTransfer), Manage: s.Holder.Need(entry.RoleManage), Contact: func(key sig.PublicKey) (entry.Roles, bool) {
		c := s.Contacts[key]
		return c.Roles.For(op, c.Range), c.Live
	}}
	return party.Authorizes(op, keys) && !LacksDemandedKeys(soleKeyring(s), op, keys)
}

// Lacking returns how many more keys, with every role, the holder needs before it can sign for a new contact.
// With none lacking it can mend all else by itself. Otherwise only an order of the trustees can.
func (s Signatories) Lacking() (n int) {
	contacts := map[sig.PublicKey]Contact{}
	maps.Copy(contacts, s.Contacts)
	s.Contacts = contacts
	// No threshold or demand is above 255, so this ends.
	for ; !s.Suffice(&entry.AddContact{Holder: s.ID}, slices.Collect(maps.Keys(contacts))); n++ {
		var key sig.PublicKey
		for i := uint32(0); contacts[key].Live; i++ {
			binary.BigEndian.PutUint32(key[:], i)
		}
		contacts[key] = Contact{Live: true, Roles: entry.AllRoles}
	}
	return n
}

// soleKeyring has no other holder, so no other's demand counts.
type soleKeyring Signatories

func (k soleKeyring) HasRole(_ entry.HolderID, key sig.PublicKey, roles entry.Roles) bool {
	return k.Contacts[key].UnlimitedRoles()&roles != 0
}

func (k soleKeyring) EditRange(_ entry.HolderID, key sig.PublicKey) number.Range {
	return k.Contacts[key].EditRange()
}

func (k soleKeyring) Demand(id entry.HolderID) int {
	if id != k.ID {
		return 1
	}
	return k.Holder.Demand()
}
