package rules

import (
	"math/bits"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

func (u *update) enrol(op *entry.Enrol) {
	manages := func(key sig.PublicKey) bool {
		return slices.ContainsFunc(op.Setup.Contacts, func(c entry.Contact) bool { return c.Key == key && c.Roles&entry.RoleManage != 0 })
	}
	managers := 0
	for _, key := range u.a.Signers {
		if manages(key) {
			managers++
		}
	}
	if managers < int(op.Setup.ManageThreshold) {
		u.deny(u.a, manages)
		return
	}
	barred := slices.ContainsFunc(op.Setup.Contacts, func(c entry.Contact) bool { return u.s.Marked(stolen(c.Key)) })
	_, exists := u.s.Holder(u.a.ID)
	u.Effect = u.require(!barred, StolenKey) && u.require(!exists, Superseded)
	if u.Effect {
		holder := Holder{Fields: appendTable(nil, op.Fields), Floor: u.a.Stamp, LastResort: op.LastResort}
		setUp(u.s, u.a.ID, holder, op.Setup, u.a.Stamp, u.a.write(false))
	}
}

// setUp writes a holder with the thresholds and contacts of setup.
func setUp(s Store, id entry.HolderID, h Holder, setup entry.Setup, stamp entry.Stamp, w Write) {
	h.Transfer = Threshold{setup.TransferThreshold, stamp}
	h.Manage = Threshold{setup.ManageThreshold, stamp}
	h.Last = w
	s.PutHolder(id, h)
	for _, c := range setup.Contacts {
		s.PutContact(id, c.Key, newContact(c, stamp, w))
	}
}

func (u *update) setFields(op *entry.SetFields) {
	if !u.allowed(op.Holder) {
		return
	}
	h, _ := u.s.Holder(op.Holder)
	const usualStamp = 16
	room := make([]byte, 0, len(h.Fields)+len(op.Fields)+usualStamp)
	fields, fresh := h.Fields.appendEdited(room, op.Fields, u.a.Stamp)
	u.Effect = u.over(h.Floor) && u.require(fresh, Superseded)
	if u.Effect {
		h.Fields = fields
		if u.s.Meta().since4() && emptiesAField(op.Fields) && u.a.Stamp.Seen > 0 {
			// A holder cannot be created afresh, so nothing else would ever free these rows. What
			// sets this off is the change alone, so that no recovery makes it happen at another time.
			h.Floor = h.Floor.Max(highestAt(u.a.Stamp.Seen - 1))
			h.Fields = h.Fields.withoutEmptied(h.Floor)
		}
		h.Last = u.writeOver(h.Last)
		u.s.PutHolder(op.Holder, h)
	}
}

func (u *update) setThreshold(op *entry.SetThreshold) {
	if !u.allowed(op.Holder) {
		return
	}
	h, _ := u.s.Holder(op.Holder)
	threshold := &h.Manage
	if op.Role == entry.RoleTransfer {
		threshold = &h.Transfer
	}
	u.Effect = u.over(threshold.Stamp)
	if u.Effect {
		*threshold = Threshold{op.Need, u.a.Stamp}
		h.Last = u.writeOver(h.Last)
		u.s.PutHolder(op.Holder, h)
	}
}

func newContact(c entry.Contact, stamp entry.Stamp, w Write) Contact {
	return Contact{Live: true, Floor: stamp, Roles: c.Roles, Details: refer(c.Details, w.Index), Last: w}
}

func refer(document entry.Hash, index uint64) DocumentRef {
	if document.IsZero() {
		return DocumentRef{}
	}
	return DocumentRef{index, document}
}

// highest is the highest of a contact's stamps, but for that of its details.
func (c Contact) highest() entry.Stamp {
	return c.Floor.Max(c.RoleStamps[0]).Max(c.RoleStamps[1]).Max(c.RoleStamps[2])
}

// replaceable requires that the change may replace or remove c. A contact writes
// its own details, so where rank counts their stamp stops neither.
func (u *update) replaceable(c Contact) bool {
	highest := c.highest()
	if !u.s.Meta().ranked() {
		highest = highest.Max(c.DetailsStamp)
	}
	return u.over(highest)
}

// mayEnter requires that neither a ruling nor a later order keeps the change from giving key a role.
func (u *update) mayEnter(id entry.HolderID, key sig.PublicKey) bool {
	return u.require(!u.s.Marked(stolen(key)), StolenKey) && u.notReplaced(id) && u.notAmended(id, key)
}

// addable requires that the change may make key a contact afresh.
func (u *update) addable(id entry.HolderID, key sig.PublicKey) bool {
	return u.mayEnter(id, key) && u.replaceable(u.s.Contact(id, key))
}

// add replaces a contact. A higher stamp on its details stays, so that the
// change which wrote them cannot apply again.
func (u *update) add(id entry.HolderID, c entry.Contact, limit number.Range) {
	was := u.s.Contact(id, c.Key)
	added := newContact(c, u.a.Stamp, u.writeOver(was.Last))
	added.Range = limit
	if u.a.Stamp.Less(was.DetailsStamp) {
		added.DetailsStamp = was.DetailsStamp
	}
	u.s.PutContact(id, c.Key, added)
}

func (u *update) addContact(op *entry.AddContact) {
	if !u.allowed(op.Holder) {
		return
	}
	if op.IsPut() {
		if c := u.s.Contact(op.Holder, op.Contact.Key); c.Live {
			u.putOver(c, op)
			return
		}
	}
	u.Effect = u.addable(op.Holder, op.Contact.Key)
	if u.Effect {
		u.add(op.Holder, op.Contact, op.Range)
	}
}

// putOver applies a put-contact to the live contact c. It leaves the floor, so that it supersedes nothing that it keeps.
func (u *update) putOver(c Contact, op *entry.AddContact) {
	named := op.NamedRoles()
	// Or else an edit role would lose its limit unasked, or an order would keep a role from an earlier order that it outranks.
	if !c.Range.IsZero() || u.Order {
		named = entry.AllRoles
	}
	highest := c.Floor
	for i := range c.RoleStamps {
		if named&(1<<i) != 0 {
			highest, c.RoleStamps[i] = highest.Max(c.RoleStamps[i]), u.a.Stamp
		}
	}
	u.Effect = u.mayEnter(op.Holder, op.Contact.Key) && u.over(highest)
	if !u.Effect {
		return
	}
	c.Roles, c.Range, c.Last = c.Roles&^named|op.Contact.Roles, op.Range, u.writeOver(c.Last)
	if details := op.Contact.Details; !details.IsZero() {
		c.Details, c.DetailsStamp = refer(details, u.a.Index), c.DetailsStamp.Max(u.a.Stamp)
	}
	u.s.PutContact(op.Holder, op.Contact.Key, c)
}

func (u *update) removeContact(op *entry.RemoveContact) {
	if !u.allowed(op.Holder) {
		return
	}
	c := u.s.Contact(op.Holder, op.Key)
	u.Effect = u.notReplaced(op.Holder) && u.replaceable(c)
	if u.Effect {
		tombstone := Contact{Floor: u.a.Stamp.Max(c.DetailsStamp)}
		if u.s.Meta().since4() {
			tombstone.Last = u.writeOver(c.Last)
		}
		u.s.PutContact(op.Holder, op.Key, tombstone)
	}
}

func (u *update) setRole(op *entry.SetRole) {
	if !u.allowed(op.Holder) {
		return
	}
	c := u.s.Contact(op.Holder, op.Key)
	stamp := &c.RoleStamps[bits.TrailingZeros8(uint8(op.Role))]
	// Revoking from an absent contact succeeds, so that a victim's repair stands.
	u.Effect = u.notReplaced(op.Holder) && u.over(c.Floor.Max(*stamp)) && u.require(c.Live || !op.Grant, NoContact) &&
		u.require(c.Range.IsZero() || !op.Grant, LimitedKey)
	if u.Effect && c.Live {
		c.Roles &^= op.Role
		if op.Grant {
			c.Roles |= op.Role
		}
		*stamp, c.Last = u.a.Stamp, u.writeOver(c.Last)
		u.s.PutContact(op.Holder, op.Key, c)
	}
}

func (u *update) setDetails(op *entry.SetDetails) {
	_, exists := u.s.Holder(op.Holder)
	if own := exists && slices.Contains(u.a.Signers, op.Key); !own && !u.allowed(op.Holder) {
		u.deny(u.a, func(key sig.PublicKey) bool { return exists && key == op.Key })
		return
	}
	c := u.s.Contact(op.Holder, op.Key)
	u.Effect = u.over(c.Floor.Max(c.DetailsStamp)) && u.require(c.Live, NoContact)
	if u.Effect {
		c.Details, c.DetailsStamp, c.Last = refer(op.Details, u.a.Index), u.a.Stamp, u.writeOver(c.Last)
		u.s.PutContact(op.Holder, op.Key, c)
	}
}

func (u *update) bindKeys(op *entry.BindKeys) {
	meta := u.s.Meta()
	if !meta.byTrustees(u.a) {
		u.deny(u.a, meta.isTrustee)
		return
	}
	for _, b := range op.Bindings {
		if holder, exists := u.s.Holder(b.Holder); !holder.LastResort {
			u.Fault = NoAuthority
			u.Shortfalls = append(u.Shortfalls, Shortfall{Holder: b.Holder, Absent: !exists, Need: 1})
		}
	}
	if u.Fault != None || !u.require(!tiesHolders(u.s, op), Superseded) {
		return
	}
	replaces := func(b entry.Binding) bool { return meta.ranked() && b.Replaces() }
	for _, b := range op.Bindings {
		if replaces(b) && !u.require(u.rank.prevails, Superseded) || !replaces(b) && !u.addable(b.Holder, b.Key) {
			return
		}
	}
	u.Effect, u.Order = true, true
	for _, b := range op.Bindings {
		if replaces(b) {
			removeOthers(u.s, b.Holder, u.rank.signed, u.a.Stamp)
		}
	}
	for _, b := range op.Bindings {
		if !replaces(b) {
			u.add(b.Holder, entry.Contact{Key: b.Key, Roles: entry.AllRoles}, number.Range{})
		}
	}
}

// tiesHolders reports whether op names several holders, of which a ruling could void one's
// enrolment. The order would then fall for them all, so from version 8 it is never valid.
func tiesHolders(r Reader, op *entry.BindKeys) bool {
	isAnother := func(b entry.Binding) bool { return b.Holder != op.Bindings[0].Holder }
	isEnrolled := func(b entry.Binding) bool {
		holder, _ := r.Holder(b.Holder)
		return !holder.Imported
	}
	return r.Meta().since8() && slices.ContainsFunc(op.Bindings, isAnother) && slices.ContainsFunc(op.Bindings, isEnrolled)
}

func (u *update) erase(op *entry.Erase) {
	if u.allowed(op.Holder) {
		u.mark(Erasure(op, u.Order))
	}
}
