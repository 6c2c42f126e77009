package rules

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// The codes of refusals that only admission makes.
const (
	RefusedConflict  = "conflict"
	RefusedLapsed    = "lapsed"
	RefusedApproval  = "needs-approval"
	RefusedHandle    = "handle"
	RefusedOverlap   = "overlap"
	RefusedLockout   = "lockout"
	RefusedLimit     = "limit"
	RefusedHalfOrder = "half-order"
	RefusedVersion   = "rules-version"
)

// Limits that admission sets on what changes can build up.
const (
	MaxTable = 32 << 10
	// MaxRecord bounds all the pieces of a record together. Each has its own copy of the fields.
	MaxRecord   = 4 * MaxTable
	MaxContacts = 256
	MaxEvidence = 256
	// MaxCrowd is how many records may have the same smallest covering prefix.
	// Every proof below that prefix shows them all.
	MaxCrowd = 32
)

// Directory is the state as admission sees it.
type Directory interface {
	Reader
	// HoldersByHandle lists the holders whose handle has the same FoldHandle,
	// or EnoughNamesakes of them.
	HoldersByHandle(handle string) []entry.HolderID
}

// EnoughNamesakes bounds a search by handle, which an intruder can give to any number of holders.
const EnoughNamesakes = 64

// FoldHandle is the form in which handles are compared.
func FoldHandle(handle string) string { return strings.ToUpper(handle) }

// Admit reports, as a *Refusal, why a live leader should not log a. It changes
// nothing. If it returns nil, Apply of a on the same state is clean, and Admit
// refuses a on every later state.
func Admit(r Registry, a *Act, now time.Time) error {
	_, err := AdmitWithin(r, a, now, math.MaxInt)
	return err
}

// AdmitWithin is Admit, but gives up with ErrTooWide once it has made more than
// limit reads. It also returns how many it made.
func AdmitWithin(r Registry, a *Act, now time.Time, limit int) (reads int, err error) {
	// The first miss is enough to refuse a change. Tries that grow find it at
	// a cost that depends on where it is, and not on the change's range.
	for most := min(FewReads, limit); ; most = min(8*most, limit) {
		m := &meter{Registry: r, limit: most}
		err = admit(m, a, now)
		reads += m.reads
		if !errors.Is(err, ErrTooWide) || most == limit {
			return reads, err
		}
	}
}

func admit(d *meter, a *Act, now time.Time) error {
	if key, signed := stolenSigner(d, a); signed {
		return refuse(StolenKey.String(), "the trustees ruled that key %s was stolen: sign the change again without it", key)
	}
	if err := cmp.Or(CheckKnown(d.Meta().Version, a.Op), checkSetForm(d.Meta(), a.Op)); err != nil {
		return err
	}
	if IsSetChange(d.Meta(), a.Op) {
		return admitSet(d, a)
	}
	if err := checkEffort(d, a); err != nil {
		return err
	}
	trial := &trial{Reader: d, act: a}
	out := trial.run()
	out.Misses = d.known(out.Misses)
	if op, ok := a.Op.(*entry.AddNumbers); ok && len(out.Misses) > 0 {
		return refuse(RefusedOverlap, "%s overlaps %s, which is already in the registry", op.Range, out.Misses[0].Range)
	}
	if op, ok := a.Op.(*entry.BindKeys); ok && out.Fault == Superseded && tiesHolders(d, op) {
		return refuse(RefusedVersion, "from version %d of the rules, an order binds keys for several holders only if all were imported: draft one order for each of the others", PutVersion)
	}
	if err := out.Err(); err != nil {
		return cmp.Or(beyondRange(d, a, out), err)
	}
	if d.exhausted() {
		return ErrTooWide
	}
	err := admitValid(d, trial, out, now)
	if err == nil {
		err = admitFields(d, a, out.Order)
	}
	if err == nil {
		err = admission{d, a, out.Order}.routing()
	}
	if m := (admission{d, a, out.Order}); err == nil {
		err = cmp.Or(m.policy(), m.custody())
	}
	if d.exhausted() {
		return ErrTooWide
	}
	return err
}

// beyondRange explains a want of authority by a signer's range, or returns nil if no signer has one.
func beyondRange(r Reader, a *Act, out Outcome) error {
	for _, short := range out.Shortfalls {
		for _, key := range short.Others {
			if limit := r.Contact(short.Holder, key).EditRange(); !limit.IsZero() {
				return refuse(out.Fault.String(), "%v: key %s counts only for records inside its range, %s", out.Err(), key, limit)
			}
		}
	}
	return nil
}

// CheckKnown refuses an operation that this version of the rules does not have yet.
func CheckKnown(version uint64, op entry.Op) error {
	if Knows(version, op.Code()) {
		return nil
	}
	what := "a " + op.Code().String()
	if put, ok := op.(*entry.AddContact); ok && !put.Range.IsZero() {
		what = "a key with a range"
	}
	return refuse(RefusedVersion, "%s needs version %d of the rules, and this epoch has version %d: the trustees adopt it with `cadastre operator upkeep --newest-rules`", what, PutVersion, version)
}

// admitValid judges a change whose trial was clean.
func admitValid(d Directory, trial *trial, out Outcome, now time.Time) error {
	a := trial.act
	if mayPrevailLater(trial, a) {
		return refuse(Superseded.String(), "a later order on the same subject was saved first: draft and sign this one again")
	}
	m := admission{d, a, out.Order}
	if trial.outgrown != Regular && !m.order {
		return m.outgrown()
	}
	switch op := a.Op.(type) {
	case *entry.RecordOp:
		return m.record(op, trial.record)
	case *entry.Transfer:
		return m.transfer(op, now)
	case *entry.Enrol:
		if len(op.Setup.Contacts) > MaxContacts {
			return refuse(RefusedLimit, "a holder has at most %d contacts", MaxContacts)
		}
		if err := op.Setup.CheckStaffed(); err != nil {
			return refuse(RefusedLockout, "the holder would start in a lockout, since %v: add a contact, or lower the threshold", err)
		}
		return m.handle(a.ID, op.Fields.Map()[entry.FieldHandle])
	case *entry.SetFields:
		if handle, ok := op.Fields.Map()[entry.FieldHandle]; ok {
			if err := m.handle(op.Holder, handle); err != nil {
				return err
			}
		}
		holder, _ := d.Holder(op.Holder)
		return m.unseenOn(contactOrHolder{holder: op.Holder}, holder.Last, holder.Fields.highest(holder.Transfer.Stamp.Max(holder.Manage.Stamp)))
	case *entry.SetThreshold:
		// The holder's last write may be an editor's, so only the threshold's own stamp guards it.
		return m.staffed(op.Holder, op.Role, int(op.Need), nil)
	case *entry.BindKeys:
		if !d.Meta().ranked() && slices.ContainsFunc(op.Bindings, entry.Binding.Replaces) {
			return refuse(RefusedVersion, "replacing all of a holder's contacts needs version %d of the rules, and this epoch has version %d: the trustees adopt it with `cadastre operator upkeep --newest-rules`", rankedVersion, d.Meta().Version)
		}
	case *entry.SetDetails:
		if IsOrder(d, a) && !out.Order { // Apply ranks it as an order, and does not mark it as one
			return refuse(RefusedHalfOrder, "both the contact and the trustees signed these details: submit them with the signatures of only one of the two")
		}
		return m.contact(op.Holder, trial.contact)
	case *entry.AddContact, *entry.RemoveContact, *entry.SetRole:
		return m.contact(op.Parties()[0], trial.contact)
	}
	return nil
}

// stolenSigner finds a signer that a ruling named. A replay discounts it, and so
// would give a another outcome or another writer than the replicas would.
func stolenSigner(r Reader, a *Act) (sig.PublicKey, bool) {
	for _, key := range a.Signers {
		// Such a key is nobody's contact, so alone it can only act as a trustee.
		if (len(a.Signers) > 1 || r.Meta().isTrustee(key)) && r.Marked(stolen(key)) {
			return key, true
		}
	}
	return sig.PublicKey{}, false
}

type admission struct {
	d Directory
	a *Act
	// order exempts the change from every refusal that a holder's keys could bring about.
	order bool
}

func (m admission) outgrown() error {
	if _, ok := m.a.Op.(*entry.SetFields); ok && m.d.Meta().since4() {
		return refuse(RefusedLimit, "it would leave more than %d bytes of fields on the holder, removed ones included: removing any field frees the room of those removed before", MaxTable)
	}
	return refuse(RefusedLimit, "it would leave more than %d bytes of fields or %d documents on one object", MaxTable, MaxEvidence)
}

// unseen refuses to overwrite another signer's write that the change's signer had not seen.
// An order overwrites it all the same, or any key could keep one out.
//
// Only the last write is known, and highest, the object's highest stamp. The signer's own write
// shows that nobody else wrote since, but only if it was drafted no later than this change.
func (m admission) unseen(last Write, highest entry.Stamp) error {
	if m.order || last == (Write{}) || last.Index < m.a.Stamp.Seen || highest.Seen <= m.a.Stamp.Seen && m.isOwn(last) {
		return nil
	}
	return refuse(RefusedConflict, "entry %d changed the same object after this change was drafted: look again and sign afresh", last.Index)
}

// approved requires the signature of one of the registrar's keys.
func (m admission) approved(what string) error {
	if m.order || approved(m.d, m.a) {
		return nil
	}
	return refuse(RefusedApproval, "%s also needs the signature of a current registrar key", what)
}

// CheckHandle refuses to give a holder a handle that is malformed, or that holdersOf shows to be another's.
func CheckHandle(holdersOf func(handle string) []entry.HolderID, id entry.HolderID, handle string) error {
	if !wellFormedHandle(handle) {
		return refuse(RefusedHandle, "handle %.80q must be 1 to 63 letters, digits, dots, dashes or underscores, and not read as a number", handle)
	}
	for _, other := range holdersOf(handle) {
		if other != id {
			return refuse(RefusedHandle, "handle %q belongs to holder %s", handle, other.Short())
		}
	}
	if NamesThePool(handle) && id != entry.Pool {
		return refuse(RefusedHandle, "handle %q always means the pool: choose another", handle)
	}
	return nil
}

func (m admission) handle(id entry.HolderID, handle string) error {
	if err := CheckHandle(m.d.HoldersByHandle, id, handle); err != nil {
		return err
	}
	if other, taken := importedAs(m.d, id, handle); taken {
		return refuse(RefusedHandle, "handle %q is the key under which holder %s was imported", handle, other.Short())
	}
	return m.approved("an enrolment or a new handle")
}

func (m admission) contact(id entry.HolderID, next *keyedContact) error {
	if next == nil { // a revocation that writes nothing could be logged again and again
		return refuse(NoContact.String(), "%s", NoContact.Meaning())
	}
	was := m.d.Contact(id, next.key)
	// Nothing that a contact writes may keep it from losing a role.
	restrains := !next.Live || was.Roles&^next.Roles != 0 || narrows(was, next.Contact)
	if m.a.Op.Code().AddsContact() && was.Last.Signer != SignerOf(next.key) {
		restrains = false // its signer may not know of the roles that another key has just given
	}
	if err := m.unseenOn(contactOrHolder{id, next.key}, was.Last, was.highest().Max(was.DetailsStamp)); !restrains && err != nil {
		return err
	}
	// If a recovery kept the key a contact until then, the replacement would supersede this change.
	if replaced := m.d.Ordered(subject(subjectReplaced, id)); !restrains && !m.order && !replaced.Less(m.a.Stamp) {
		return refuse(RefusedConflict, "entry %d replaced the holder's contacts after this change was drafted: look again and sign afresh", replaced.Seen)
	}
	// A put-contact adds to the roles of an unlimited editor, and replaces those of one with a range. If a
	// thief gave the range or lifted it, a recovery would read one without the edit role in the other way.
	if put, ok := m.a.Op.(*entry.AddContact); ok && put.IsPut() && !m.order && put.Contact.Roles&entry.RoleEdit == 0 {
		if !was.Range.IsZero() {
			return refuse(LimitedKey.String(), "contact %s may edit %s, and this would end that without saying so: use `cadastre contact add --replace`", next.key, was.Range)
		}
		if was.Roles&entry.RoleEdit != 0 {
			return refuse(LimitedKey.String(), "contact %s has the edit role, which a recovery could take if this does not name it: name it too", next.key)
		}
	}
	if next.Live && !was.Live && !m.order && hasNoRoom(m.d, id, next.key) {
		return refuse(RefusedLimit, "a holder has at most %d contacts", MaxContacts)
	}
	if was.Roles&^next.Roles&entry.RoleManage == 0 {
		return nil
	}
	holder, _ := m.d.Holder(id)
	return m.staffed(id, entry.RoleManage, holder.Need(entry.RoleManage), &next.key)
}

// narrows reports whether a contact loses some of the numbers that it may edit to a range.
func narrows(was, is Contact) bool {
	return was.Roles&entry.RoleEdit != 0 && !is.Range.IsZero() && !is.Range.Contains(was.Range)
}

// staffed refuses to leave a holder unable to meet a threshold, except by an order.
func (m admission) staffed(id entry.HolderID, role entry.Roles, need int, without *sig.PublicKey) error {
	if have := m.count(id, role, without); have < need && !m.order {
		return refuse(RefusedLockout, "it would leave %d contact(s) with the %s role where %d must sign: add a contact first", have, role, need)
	}
	return nil
}

func (m admission) count(id entry.HolderID, roles entry.Roles, without *sig.PublicKey) (n int) {
	for key, c := range m.d.Contacts(id) {
		if c.Roles&roles == roles && (without == nil || key != *without) {
			n++
		}
	}
	return n
}

// CheckEdge refuses a transfer that would cut an assignment. Run is an unbroken run of the record's live pieces.
func CheckEdge(op *entry.Transfer, name entry.Name, run number.Range) error {
	if name.Kind == entry.KindAssignment && run.Overlaps(op.Range) && !op.Range.Contains(run) {
		return refuse(RefusedOverlap, "%s straddles the edge of %s: delete it, or transfer all of it", name, op.Range)
	}
	return nil
}

func (m admission) transfer(op *entry.Transfer, now time.Time) error {
	if HasLapsed(op, now.Add(LapseMargin)) {
		return refuse(RefusedLapsed, "the transfer has lapsed, or does within two hours, at %s: draft it again", time.Unix(int64(op.Expires), 0).UTC().Format(time.RFC3339))
	}
	if isOrder(authorityOf(m.d), m.a, op.From) {
		return nil // the seller could always put an assignment across its edge
	}
	for name, rec := range recordsAtEnds(m.d, op.Range) {
		if name.Kind != entry.KindAssignment || op.Range.Contains(name.Range) {
			continue
		}
		for _, run := range liveRuns(name, rec) {
			if err := CheckEdge(op, name, run); err != nil {
				return err
			}
		}
	}
	if err := m.cuts(op); err != nil {
		return err
	}
	if err := m.approved("a transfer"); err != nil {
		return err
	}
	return cmp.Or(m.dropsOnlySeen(op), m.dropsOnlySeenSets(op))
}
