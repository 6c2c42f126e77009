package rules

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// authority is all that a check of signers reads. A Store with a Roles method is
// asked that, and not for whole contacts.
type authority interface {
	Meta() *Meta
	Holder(id entry.HolderID) (Holder, bool)
	// Roles is Contact.UnlimitedRoles.
	Roles(id entry.HolderID, key sig.PublicKey) entry.Roles
	Ranges
}

// Ranges knows the contacts that are limited to a range.
type Ranges interface {
	// EditRange is Contact.EditRange.
	EditRange(id entry.HolderID, key sig.PublicKey) number.Range
}

// countsInRange reports whether key is a contact with a range, and op lies inside that.
func countsInRange(ranges Ranges, id entry.HolderID, key sig.PublicKey, op entry.Op) bool {
	if _, isRecord := op.(*entry.RecordOp); !isRecord {
		return false
	}
	limit := ranges.EditRange(id, key)
	return !limit.IsZero() && entry.RoleEdit.For(op, limit) != 0
}

func authorityOf(r Reader) authority {
	if a, ok := r.(authority); ok {
		return a
	}
	return contactRoles{r}
}

// Upper is all that the record layer reads of the layers above it.
type Upper interface {
	authority
	// Orders is asked only about Adoption, SetsAdoption, records and sets, and told only of the last two.
	Orders
	// Held appends, in ascending order, ranges of which the part within r is
	// exactly what id holds of r.
	Held(id entry.HolderID, r number.Range, dst []number.Range) []number.Range
}

// contactRoles reads roles from whole contacts.
type contactRoles struct{ Reader }

func (r contactRoles) Roles(id entry.HolderID, key sig.PublicKey) entry.Roles {
	return r.Contact(id, key).UnlimitedRoles()
}

func (r contactRoles) EditRange(id entry.HolderID, key sig.PublicKey) number.Range {
	return r.Contact(id, key).EditRange()
}

// upper reads those layers from a whole state.
type upper struct{ Store }

func (u upper) Roles(id entry.HolderID, key sig.PublicKey) entry.Roles {
	return u.Contact(id, key).UnlimitedRoles()
}

func (u upper) EditRange(id entry.HolderID, key sig.PublicKey) number.Range {
	return u.Contact(id, key).EditRange()
}

func (u upper) Held(id entry.HolderID, r number.Range, dst []number.Range) []number.Range {
	for _, h := range u.Holdings(r, nil) {
		if h.Holder == id {
			dst = number.Extend(dst, h.Range)
		}
	}
	return dst
}

// RoleFor returns the role in which a party's contacts sign op, and whether one of them is enough.
func RoleFor(op entry.Op) (role entry.Roles, alone bool) {
	switch op.(type) {
	case *entry.RecordOp, *entry.SetFields, *entry.AddEvidence:
		return entry.RoleEdit, true
	case *entry.Transfer, *entry.AddNumbers:
		return entry.RoleTransfer, false
	case *entry.Withdraw:
		return entry.RoleTransfer, true
	case *entry.BindKeys: // only an order binds keys
		return 0, true
	}
	return entry.RoleManage, false
}

// A Party is a holder's thresholds and contacts, for a caller that has no whole state.
type Party struct {
	Transfer, Manage int
	// Contact gives the roles that count for the change in question: see entry.Roles.For.
	Contact func(sig.PublicKey) (roles entry.Roles, live bool)
}

// Authorizes reports whether signers have the authority that the rules ask of the party's own contacts for op.
func (p Party) Authorizes(op entry.Op, signers []sig.PublicKey) bool {
	if details, ok := op.(*entry.SetDetails); ok && slices.Contains(signers, details.Key) {
		if _, live := p.Contact(details.Key); live {
			return true
		}
	}
	return new(Outcome).authorize(soleParty{p}, &Act{Signers: signers}, entry.HolderID{}, op)
}

// soleParty is the authority of a state with one holder and no trustees.
type soleParty struct{ Party }

func (soleParty) Meta() *Meta { return new(Meta) }

func (soleParty) EditRange(entry.HolderID, sig.PublicKey) (none number.Range) { return none }

func (p soleParty) Holder(entry.HolderID) (Holder, bool) {
	return Holder{Transfer: Threshold{Need: uint8(p.Transfer)}, Manage: Threshold{Need: uint8(p.Manage)}}, true
}

func (p soleParty) Roles(_ entry.HolderID, key sig.PublicKey) entry.Roles {
	if roles, live := p.Contact(key); live {
		return roles
	}
	return 0
}

// authorize reports whether a's signers may do op for a holder, and if not records why.
func (o *Outcome) authorize(up authority, a *Act, id entry.HolderID, op entry.Op) bool {
	if isOrder(up, a, id) {
		o.Order = true
		return true
	}
	role, alone := RoleFor(op)
	have := 0
	for _, key := range a.Signers {
		if up.Roles(id, key)&role != 0 || countsInRange(up, id, key, op) {
			have++
		}
	}
	if alone && have > 0 {
		return true
	}
	holder, exists := up.Holder(id)
	need := 1
	if !alone {
		need = holder.Need(role)
	}
	if exists && have >= need {
		return true
	}
	hasRole := func(key sig.PublicKey) bool { return up.Roles(id, key)&role != 0 || countsInRange(up, id, key, op) }
	o.Shortfalls = append(o.Shortfalls, Shortfall{
		Holder: id,
		Role:   role,
		Absent: !exists,
		Have:   have,
		Need:   need,
		Others: slices.DeleteFunc(slices.Concat(a.Signers, a.Discounted), hasRole),
	})
	o.deny(a, func(key sig.PublicKey) bool { return hasRole(key) || holder.LastResort && up.Meta().isTrustee(key) })
	return false
}

// deny records that a's signers lack authority. A ruling is the cause only if
// it discounted a key that counts: a registrar's approval, for one, does not.
func (o *Outcome) deny(a *Act, counts func(sig.PublicKey) bool) {
	if o.Fault == Voided || slices.ContainsFunc(a.Discounted, counts) {
		o.Fault = Voided
	} else {
		o.Fault = NoAuthority
	}
}

func (m *Meta) isTrustee(key sig.PublicKey) bool { return slices.Contains(m.Trustees.Keys, key) }

// byTrustees reports whether a threshold of the trustees signed a.
func (m *Meta) byTrustees(a *Act) bool {
	if len(a.Signers) < m.Trustees.Threshold || m.Trustees.Threshold < 1 {
		return false
	}
	signed := 0
	for _, key := range a.Signers {
		if m.isTrustee(key) {
			signed++
		}
	}
	return signed >= m.Trustees.Threshold
}

// isOrder reports whether the trustees signed a, and may act for the holder.
func isOrder(up authority, a *Act, id entry.HolderID) bool {
	if !up.Meta().byTrustees(a) {
		return false
	}
	holder, _ := up.Holder(id)
	return holder.LastResort
}
