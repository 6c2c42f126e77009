package rules

import (
	"cmp"
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/sig"
)

// A custodian is an ordinary contact of many holders, so validity knows nothing of it. This file
// keeps their marks true: admission refuses what would fake or hide one, and a replay reports it.

// RefusedCustody is the code of a refusal to give a custodian a power that it may not have, or to misstate one that it has.
const RefusedCustody = "custody"

// Custodial reports whether h is marked as a holder for which the registry's custodian signs. A mark
// comes with the holder, or by an order. One that a contact wrote, as leaders up to release 0.8.0 allowed, is only text.
func (h Holder) Custodial() bool {
	written, marked := h.custodyMark()
	return marked && (written == entry.Stamp{} || written == highestAt(written.Seen))
}

// FoundedInCustody reports whether h has its mark from the import. That one counts
// before a custodian is appointed, and any other only in a registry that has a custodian.
func (h Holder) FoundedInCustody() bool {
	written, marked := h.custodyMark()
	return marked && h.Imported && written == entry.Stamp{}
}

func (h Holder) custodyMark() (written entry.Stamp, marked bool) {
	for f := range h.Fields.Rows() {
		if string(f.Name) == fields.Custody {
			return f.Stamp, fields.IsCustodyMark(string(f.Value))
		}
	}
	return written, false
}

// OtherRegistry returns the registry that h stands for, or "" if its numbers are this one's.
func (h Holder) OtherRegistry() string {
	return fields.StandsFor(h.Handle(), h.Fields.Get(fields.OtherRegistry))
}

// Custodians returns the keys that the trustees have made the custodian, the present one first.
func Custodians(r Reader) []sig.PublicKey {
	pool, _ := r.Holder(entry.Pool)
	return fields.Custodians(pool.Fields.Get(fields.CustodianKeys))
}

// InCustody reports whether only the custodians sign for a holder. Its mark alone does not tell: a member with a key can keep that.
func InCustody(r Reader, id entry.HolderID, h Holder, custodians []sig.PublicKey) bool {
	return h.Custodial() && !HasOwnKey(r, id, custodians)
}

// HasOwnKey reports whether a holder has a contact that is none of the custodians.
func HasOwnKey(r Reader, id entry.HolderID, custodians []sig.PublicKey) bool {
	for key := range r.Contacts(id) {
		if !slices.Contains(custodians, key) {
			return true
		}
	}
	return false
}

// hasGuardedMark reports whether a holder has a mark, other than a member's own text in a registry without a custodian.
func hasGuardedMark(r Reader, id entry.HolderID) bool {
	holder, _ := r.Holder(id)
	_, marked := holder.custodyMark()
	return marked && (id == entry.Pool || holder.FoundedInCustody() || len(Custodians(r)) > 0)
}

// breaksCustody says how a, unless it is an order, would fake or hide a custody. It returns "" if it would not.
func breaksCustody(r Reader, a *Act) string {
	switch op := a.Op.(type) {
	case *entry.Enrol:
		mark, _ := fieldIn(op.Fields, fields.Custody)
		if key, isMark := fields.FirstCustodian(mark); isMark {
			contacts := op.Setup.Contacts
			if slices.Index(Custodians(r), key) != 0 || len(contacts) != 1 || contacts[0].Key != key || !op.LastResort {
				return "a custodial holder has the present custodian as its one contact, and the trustees as its last resort"
			}
		}
	case *entry.SetFields:
		return misstatesCustody(r, op)
	case *entry.AddContact:
		if hasGuardedMark(r, op.Holder) && countRegistrars(r, slices.Concat(a.Signers, a.Discounted), Custodians(r)) == 0 {
			return "a new key for a custodial holder also needs the signature of a current registrar key"
		}
	}
	return ""
}

// isIrregularCustody leaves out the members of a registry without a custodian, whose leaders up to release 0.8.0 logged any text.
func isIrregularCustody(r Reader, a *Act) bool {
	if op, ok := a.Op.(*entry.Enrol); ok && r.Meta().since5() && hidesCustody(r, op) {
		return true
	}
	return breaksCustody(r, a) != "" && (len(Custodians(r)) > 0 || slices.Contains(a.Op.Parties(), entry.Pool))
}

func misstatesCustody(r Reader, op *entry.SetFields) string {
	if keys, named := fieldIn(op.Fields, fields.CustodianKeys); named && op.Holder == entry.Pool && len(fields.Custodians(keys))+len(Custodians(r)) > 0 {
		return "only the trustees' order names the custodian"
	}
	if id, named := fieldIn(op.Fields, fields.CustodyID); named && (id != "" || op.Holder == entry.Pool || len(Custodians(r)) > 0) {
		return "only the trustees' order changes " + fields.CustodyID
	}
	mark, named := fieldIn(op.Fields, fields.Custody)
	isContact := func(key sig.PublicKey) bool { return r.Contact(op.Holder, key).Live }
	switch {
	case fields.IsCustodyMark(mark):
		return "only the trustees' order puts an existing holder into custody"
	case named && hasGuardedMark(r, op.Holder) && slices.ContainsFunc(Custodians(r), isContact):
		return "a holder is custodial for as long as the custodian is its contact: claim it with `cadastre holder claim`"
	}
	return ""
}

// custody judges a valid change by breaksCustody, and by what only a live leader can ask.
func (m admission) custody() error {
	if how := breaksCustody(m.d, m.a); how != "" && !m.order {
		return refuse(RefusedCustody, "%s", how)
	}
	switch op := m.a.Op.(type) {
	case *entry.Enrol:
		if hidesCustody(m.d, op) {
			return refuse(RefusedCustody, "only a custodial holder has a %s, or a custodian's key as its contact", fields.CustodyID)
		}
		return nil
	case *entry.SetFields:
		if err := m.keepsCustodian(op); err != nil {
			return err
		}
	case *entry.BindKeys:
		return cmp.Or(m.appointsCustodian(op), m.givesCustody(op.Bindings...))
	case *entry.RemoveContact:
		if slices.Contains(Custodians(m.d), op.Key) {
			return nil
		}
	case *entry.AddContact:
		if err := m.givesCustody(entry.Binding{Holder: op.Holder, Key: op.Contact.Key}); err != nil {
			return err
		}
		// Or else a key that the registry added first could approve the member's claim, and outlast it.
		if !m.order && hasGuardedMark(m.d, op.Holder) && HasOwnKey(m.d, op.Holder, Custodians(m.d)) {
			return refuse(RefusedCustody, "a key has begun to claim holder %s, and must finish with `cadastre holder claim` before another is added", op.Holder.Short())
		}
	}
	return m.custodianStillActs()
}

// hidesCustody reports whether op gives a holder without a mark what only a custodial one has.
func hidesCustody(r Reader, op *entry.Enrol) bool {
	mark, _ := fieldIn(op.Fields, fields.Custody)
	id, _ := fieldIn(op.Fields, fields.CustodyID)
	custodians := Custodians(r)
	isCustodian := func(c entry.Contact) bool { return slices.Contains(custodians, c.Key) }
	return !fields.IsCustodyMark(mark) && (id != "" || slices.ContainsFunc(op.Setup.Contacts, isCustodian))
}

// keepsCustodian refuses an appointment that was drafted before the present one was saved. The
// key that it leaves out would count as each holder's own, and so outlast every later appointment.
func (m admission) keepsCustodian(op *entry.SetFields) error {
	keys, _ := fieldIn(op.Fields, fields.CustodianKeys)
	named := fields.Custodians(keys)
	if op.Holder != entry.Pool || len(named) == 0 {
		return nil
	}
	if custodians := Custodians(m.d); len(custodians) > 0 && !slices.Contains(named, custodians[0]) {
		return refuse(RefusedCustody, "its list of custodians lacks the present one, %s: draft it again with `cadastre custodian bind`", custodians[0])
	}
	return nil
}

// appointsCustodian refuses an appointment's order until its key is named as the custodian. Or else
// whoever has the signed file could leave out the order that names it, and so get past givesCustody.
func (m admission) appointsCustodian(op *entry.BindKeys) error {
	custodians := Custodians(m.d)
	for _, b := range op.Bindings {
		if op.Appoints() && !b.Replaces() && !slices.Contains(custodians, b.Key) {
			return refuse(RefusedCustody, "the order is part of an appointment, and key %s is not named as the custodian: submit all of it with `cadastre custodian submit`", b.Key)
		}
	}
	return nil
}

// givesCustody keeps a custodian from a holder that has left its custody. That holds for
// an order too, since one for a thousand holders may be signed before one of them is claimed.
func (m admission) givesCustody(bindings ...entry.Binding) error {
	custodians := Custodians(m.d)
	for _, b := range bindings {
		switch age := slices.Index(custodians, b.Key); {
		case age > 0:
			return refuse(RefusedCustody, "key %s is no longer the custodian", b.Key)
		case age == 0 && (!hasGuardedMark(m.d, b.Holder) || HasOwnKey(m.d, b.Holder, custodians)):
			return refuse(RefusedCustody, "holder %s signs for itself, so the custodian cannot become its contact: draft the change again without it", b.Holder.Short())
		}
	}
	return nil
}

// FormerCustodian says why a custodian's key no longer stands for a holder, though it may be its contact. It returns "" for any other key.
// A custodian's power ends with the first change of a claim, and not only with the one that removes it. It also ends with
// a successor's appointment, which passes over a holder that is enrolled meanwhile, or is claimed then and custodial again later.
func FormerCustodian(r Reader, id entry.HolderID, key sig.PublicKey) string {
	if !hasGuardedMark(r, id) {
		return ""
	}
	custodians := Custodians(r)
	switch age := slices.Index(custodians, key); {
	case age < 0 || !r.Contact(id, key).Live:
	case HasOwnKey(r, id, custodians):
		return fmt.Sprintf("holder %s has a key of its own, so the custodian no longer signs for it", id.Short())
	case age > 0:
		return fmt.Sprintf("the key that signed for holder %s is no longer the custodian: the trustees give the holder to the present one with `cadastre custodian bind`", id.Short())
	}
	return ""
}

func (m admission) custodianStillActs() error {
	for _, id := range m.a.Op.Parties() {
		if m.order || !hasGuardedMark(m.d, id) { // most changes end here, with one read for all their signers
			continue
		}
		for _, key := range m.a.Signers {
			if why := FormerCustodian(m.d, id, key); why != "" {
				return refuse(RefusedCustody, "%s", why)
			}
		}
	}
	return nil
}

// MayTakeCustody reports whether a is of the kind TakesCustody if it is now applied as an order. The trustees sign
// an appointment days before it is logged, so the log key can log one that the leader refused for a claim in between.
func MayTakeCustody(d Directory, a *Act) bool {
	isTrustee := func(key sig.PublicKey) bool { return slices.Contains(d.Meta().Trustees.Keys, key) }
	switch op := a.Op.(type) {
	case *entry.BindKeys:
		return slices.ContainsFunc(a.Signers, isTrustee) && admission{d: d}.givesCustody(op.Bindings...) != nil
	case *entry.AddContact:
		return slices.ContainsFunc(a.Signers, isTrustee) && admission{d: d}.givesCustody(entry.Binding{Holder: op.Holder, Key: op.Contact.Key}) != nil
	}
	return false
}
