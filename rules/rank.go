package rules

import (
	"crypto/sha256"
	"math"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

// An order is signed offline, over days, while the keys that it restrains go on
// writing. If it had to beat their stamps, any of them could veto it. So from
// version 3 an order is compared only with other orders: the state remembers the
// stamp of the latest order on each subject. That also makes an order prevail only
// once, and keeps one that an intruder held back from undoing a later one.
//
// A recovery may skip one order and so let another prevail that did not at the time. From
// version 4 that changes nothing, since an order writes the same stamp either way.

// rankedVersion is the first version of the rules in which rank counts.
const rankedVersion = 3

func (m *Meta) ranked() bool { return m.Version >= rankedVersion }

// IsRanked reports whether orders outrank other changes in the epoch, and can replace all of a holder's contacts.
func (e *Epoch) IsRanked() bool { return e.Version >= rankedVersion }

// A Subject names something that orders write.
type Subject entry.Hash

// Orders is the stamp of the latest order on each subject, which is zero if there was none.
type Orders interface {
	Ordered(Subject) entry.Stamp
	PutOrdered(Subject, entry.Stamp)
}

// The kinds of subject. The values are part of the state's format.
const (
	subjectAdoption byte = iota
	subjectFields
	subjectThreshold
	subjectContacts
	subjectContact
	subjectRole
	subjectDetails
	subjectNumbers
	subjectChange
	subjectRecord
	subjectField
	subjectRecordField
	subjectRecordEdits
	// subjectReplaced has the highest stamp at the latest replacement's index, and not an order's own.
	subjectReplaced
	subjectSet
	subjectSetsAdoption
)

func subject(kind byte, holder entry.HolderID, detail ...byte) Subject {
	b := append([]byte("cadastre/subject/v1\n"), kind)
	b = append(b, holder[:]...)
	return sha256.Sum256(append(b, detail...))
}

// Adoption is the subject that every order must be later than. Orders applied
// before rank began left no stamp here, and would otherwise apply a second time.
var Adoption = subject(subjectAdoption, entry.Pool)

// SetsAdoption is the subject whose Seen is the index at which a registry of an earlier version adopted
// version 7. That version took the bytes of a set change for an edit, which must not apply a second time.
var SetsAdoption = subject(subjectSetsAdoption, entry.Pool)

// highestAt is above every stamp that is valid at index, and below that of any
// change whose signer has seen the entry there.
func highestAt(index uint64) entry.Stamp { return entry.Stamp{Seen: index, Seq: math.MaxUint64} }

// scope is what an order concerns. A later order on any of its rivals keeps it
// from prevailing, and once applied it is the latest order on what it writes.
type scope struct{ rivals, writes []Subject }

// write adds a subject that the order writes, which makes it a rival too.
func (s *scope) write(own Subject, rivals ...Subject) {
	s.writes = append(s.writes, own)
	s.rivals = append(append(s.rivals, own), rivals...)
}

func roleSubject(id entry.HolderID, key sig.PublicKey, role entry.Roles) Subject {
	return subject(subjectRole, id, append(key[:], byte(role))...)
}

func rolesOf(id entry.HolderID, key sig.PublicKey) []Subject {
	return []Subject{roleSubject(id, key, entry.RoleEdit), roleSubject(id, key, entry.RoleTransfer), roleSubject(id, key, entry.RoleManage)}
}

// partsOf lists the subjects within a contact.
func partsOf(id entry.HolderID, key sig.PublicKey) []Subject {
	return append(rolesOf(id, key), subject(subjectDetails, id, key[:]...))
}

func (s *scope) addContact(id entry.HolderID, key sig.PublicKey) {
	s.write(subject(subjectContact, id, key[:]...), partsOf(id, key)...)
}

// removeContact writes the parts, so that the contact's own subject is that of its latest addition.
func (s *scope) removeContact(meta *Meta, id entry.HolderID, key sig.PublicKey) {
	s.writes = append(s.writes, partsOf(id, key)...)
	s.rivals = append(append(s.rivals, rolesOf(id, key)...), subject(subjectContact, id, key[:]...))
	if !meta.since4() {
		s.rivals = append(s.rivals, subject(subjectDetails, id, key[:]...))
	}
}

// writeFields adds a subject for each field, so that orders on other fields of one object pass each other.
func (s *scope) writeFields(kind byte, id entry.HolderID, object []byte, fields entry.Fields) {
	for name, _, rest := fields.Cut(); len(name) > 0; name, _, rest = rest.Cut() {
		s.write(subject(kind, id, slices.Concat(object, name)...))
	}
}

// recordScope has the subjects of a record order under the name of one holder.
func recordScope(meta *Meta, id entry.HolderID, op *entry.RecordOp) (s scope) {
	name := op.Name.Append(nil)
	whole, edits := subject(subjectRecord, id, name...), subject(subjectRecordEdits, id, name...)
	switch {
	case !meta.since4():
		s.write(whole)
	case op.Action != entry.CodeEditRecord:
		s.write(whole, edits)
	default:
		s.writeFields(subjectRecordField, id, name, op.Fields)
		s.writes, s.rivals = append(s.writes, edits), append(s.rivals, whole)
	}
	return s
}

// setScope lets orders on single members pass each other. An AS number can change hands, so its sets have the pool's subjects.
func setScope(holder entry.HolderID, id entry.ID, c SetChange) (s scope) {
	whole, own := subject(subjectSet, entry.Pool, []byte(c.Name)...), subject(subjectChange, holder, id[:]...)
	switch c.Action {
	case SetReplace, SetEnd:
		s.write(whole)
	case SetAdd, SetRemove:
		s.write(own, whole)
	case SetPage:
		s.write(own)
	}
	return s
}

// scopeOf is empty for a change that no stamp can stop.
func scopeOf(meta *Meta, a *Act) (s scope) {
	switch op := a.Op.(type) {
	case *entry.SetFields:
		all := subject(subjectFields, op.Holder)
		if !meta.since4() {
			s.write(all)
			break
		}
		s.writeFields(subjectField, op.Holder, nil, op.Fields)
		s.rivals = append(s.rivals, all) // or orders of version 3 would apply a second time
	case *entry.SetThreshold:
		s.write(subject(subjectThreshold, op.Holder, byte(op.Role)))
	case *entry.AddContact:
		s.addContact(op.Holder, op.Contact.Key)
	case *entry.RemoveContact:
		s.removeContact(meta, op.Holder, op.Key)
	case *entry.SetRole:
		s.write(roleSubject(op.Holder, op.Key, op.Role), subject(subjectContact, op.Holder, op.Key[:]...))
	case *entry.SetDetails:
		s.write(subject(subjectDetails, op.Holder, op.Key[:]...), subject(subjectContact, op.Holder, op.Key[:]...))
	case *entry.BindKeys:
		for _, b := range op.Bindings {
			if b.Replaces() {
				s.write(subject(subjectContacts, b.Holder))
			} else {
				s.addContact(b.Holder, b.Key)
			}
		}
	case *entry.Transfer:
		s.write(subject(subjectChange, op.From, a.ID[:]...), subject(subjectNumbers, op.From))
		s.writes = append(s.writes, subject(subjectNumbers, op.To))
	case *entry.AddEvidence:
		s.write(subject(subjectChange, op.Holder, a.ID[:]...), subject(subjectNumbers, op.Holder))
	case *entry.RecordOp:
		if c, ok := SetChangeOf(meta.Version, op); ok {
			return setScope(op.Holder, a.ID, c)
		}
		s = recordScope(meta, op.Holder, op)
		if meta.since5() {
			// A record can change hands and come back, so the orders of all its holders share the pool's subjects.
			// The holder's own remain rivals, or orders of earlier versions would apply a second time.
			shared := recordScope(meta, entry.Pool, op)
			s = scope{rivals: append(s.rivals, shared.rivals...), writes: shared.writes}
		}
	}
	return s
}

// laterThan reports whether no order on any of the subjects has as high a stamp.
func laterThan(orders Orders, stamp entry.Stamp, subjects []Subject) bool {
	for _, s := range subjects {
		if !orders.Ordered(s).Less(stamp) {
			return false
		}
	}
	return true
}

// A rank is the standing of one change. The zero rank is that of any but an order.
type rank struct {
	scope
	// signed is the order's own stamp.
	signed   entry.Stamp
	prevails bool
	// outranked marks an order on holdings that is judged by signed, and yet writes the highest stamp.
	outranked bool
}

// rankOf returns the rank of a, which has passed its screen, and the act to
// apply in its place. An order that prevails takes a stamp that nothing before
// it can exceed, and every other rule then holds for it unchanged.
func rankOf(up authority, orders Orders, a *Act) (rank, *Act) {
	if meta := up.Meta(); !meta.ranked() || !meta.byTrustees(a) {
		return rank{}, a
	}
	// The first party is the one that loses by the change: a transfer's seller.
	if parties := a.Op.Parties(); len(parties) == 0 || !isOrder(up, a, parties[0]) {
		if op, ok := a.Op.(*entry.Transfer); ok && isOrder(up, a, op.To) {
			return rank{scope: scope{writes: []Subject{subject(subjectNumbers, op.To)}}, signed: a.Stamp}, a
		}
		return rank{}, a
	}
	r := rank{scope: scopeOf(up.Meta(), a), signed: a.Stamp}
	if len(r.rivals) == 0 {
		return r, a
	}
	r.prevails = laterThan(orders, a.Stamp, append(r.rivals, Adoption))
	ranked := *a
	switch code := a.Op.Code(); {
	case r.prevails:
		ranked.Stamp = highestAt(a.Index)
	case !up.Meta().since4():
	case (code == entry.CodeTransfer || code == entry.CodeAddEvidence) && laterThan(orders, a.Stamp, r.writes[:1]):
		// Its rival may be about other numbers of that holder, so the holdings' own stamps decide,
		// unless its first subject shows that it was applied before.
		r.outranked = true
		ranked.Stamp = highestAt(a.Index)
	default:
		ranked.Stamp = entry.Stamp{} // which is fresh for nothing
	}
	return r, &ranked
}

// judgedBy is the stamp that must exceed a holding's.
func (u *update) judgedBy() entry.Stamp {
	if u.rank.outranked {
		return u.rank.signed
	}
	return u.a.Stamp
}

// mayPrevailLater reports whether a is an order of version 3 that another order keeps from
// prevailing. If a recovery skipped that one, a would take a higher stamp than it has
// now, and supersede changes that were saved after it.
func mayPrevailLater(r Store, a *Act) bool {
	if r.Meta().since4() {
		return false
	}
	rank, _ := rankOf(authorityOf(r), r, a)
	return len(rank.rivals) > 0 && !rank.prevails && r.Ordered(Adoption).Less(a.Stamp)
}

// remember notes an order that had an effect.
func (r *rank) remember(orders Orders) {
	for _, s := range r.writes {
		orders.PutOrdered(s, orders.Ordered(s).Max(r.signed))
	}
}

// notReplaced fails an order on a holder's contacts that is older than an order
// which replaced them all. No stamp would stop it from bringing in another key,
// and it would prevail over the keys that were brought in.
func (u *update) notReplaced(id entry.HolderID) bool {
	if len(u.rank.writes) == 0 {
		return true
	}
	return u.require(u.s.Ordered(subject(subjectContacts, id)).Less(u.rank.signed), Superseded)
}

// notAmended fails an order to add a contact that is older than an order on one of
// its parts. That one may have left no stamp on the contact, if there was none.
func (u *update) notAmended(id entry.HolderID, key sig.PublicKey) bool {
	return len(u.rank.writes) == 0 || u.require(laterThan(u.s, u.rank.signed, partsOf(id, key)), Superseded)
}

// removeOthers removes the holder's contacts, but for those that an order later than
// signed added. Their tombstones get the floor.
func removeOthers(s Store, id entry.HolderID, signed, floor entry.Stamp) {
	var removed []sig.PublicKey
	for key := range s.Contacts(id) {
		if s.Ordered(subject(subjectContact, id, key[:]...)).Less(signed) {
			removed = append(removed, key)
		}
	}
	for _, key := range removed {
		s.PutContact(id, key, Contact{Floor: floor})
	}
	if s.Meta().since4() {
		s.PutOrdered(subject(subjectReplaced, id), floor)
	}
}
