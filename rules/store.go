package rules

import (
	"iter"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// Reader is the state as validity sees it. Callers do not modify what it
// returns, and finish an iteration before they write.
type Reader interface {
	SetReader
	// Meta is never nil. It is the zero Meta before the founding.
	Meta() *Meta
	Holder(id entry.HolderID) (Holder, bool)
	// Holders yields every holder, in any order.
	Holders() iter.Seq2[entry.HolderID, Holder]
	// Contact is live, a tombstone, or the zero Contact if key never was one.
	Contact(id entry.HolderID, key sig.PublicKey) Contact
	// Contacts yields a holder's live contacts, in any order.
	Contacts(id entry.HolderID) iter.Seq2[sig.PublicKey, Contact]
	Marked(m Mark) bool
	// Ordered is the stamp of the latest order on a subject, or zero.
	Ordered(s Subject) entry.Stamp
	// Holdings appends, in ascending order, the holdings that overlap r.
	Holdings(r number.Range, dst []Holding) []Holding
	// Record is empty if there is none.
	Record(name entry.Name) Record
	// Records yields, in any order, the records whose name overlaps r.
	Records(r number.Range) iter.Seq2[entry.Name, Record]
	// Expired lists the records whose Expiry is at most period. It is called
	// for every change, and is nearly always empty.
	Expired(period uint64) []entry.Name
}

// Store is the state as the rules write it. The caller may reuse the bytes of
// a Record after PutRecord returns. Other values are never modified again.
type Store interface {
	Reader
	SetStore
	PutMeta(m Meta)
	PutHolder(id entry.HolderID, h Holder)
	PutContact(id entry.HolderID, key sig.PublicKey, c Contact)
	PutMark(m Mark)
	PutOrdered(s Subject, stamp entry.Stamp)
	// PutHolding adds a holding that overlaps none, or replaces the one with the same range.
	PutHolding(h Holding)
	// DeleteHolding removes a holding that Holdings returned.
	DeleteHolding(h Holding)
	// PutRecord removes the record if rec is empty.
	PutRecord(name entry.Name, rec Record)
}

// Meta is what validity knows of the registry itself.
type Meta struct {
	Version  uint64
	Context  entry.Hash
	Trustees entry.Trustees
	// NextImport is the hash of the import chunk that comes next, or zero.
	NextImport entry.Hash
}

// Write says which entry last wrote a thing.
type Write struct {
	Index uint64
	// Signer is the first four bytes, big-endian, of its first valid signer's
	// key. Admission tells a pipeline of edits from a lost update by it. See Over for 0.
	Signer uint32
	// Order is set when the trustees acted for the holder.
	Order bool
}

// Over returns w as it replaces last, the write of a holder or a contact, for a change with this stamp.
// A threshold, a removal or a revocation is admitted over another key's write that its signer had not seen. From
// version 7 it then names no signer, so that it does not vouch for that signer's next change.
func (w Write) Over(last Write, drafted entry.Stamp, meta *Meta) Write {
	if meta.since7() && w.overlooks(last, drafted) {
		w.Signer = 0
	}
	return w
}

func (w Write) overlooks(last Write, drafted entry.Stamp) bool {
	return last != (Write{}) && last.Index >= drafted.Seen && last.Signer != w.Signer
}

// isBy reports whether w names a's signer. The signer 0 is nobody's, whatever a key begins with.
func (w Write) isBy(a *Act) bool { return w.Signer != 0 && w.Signer == a.write(false).Signer }

// Holder is an organization that can hold numbers.
type Holder struct {
	Fields Table
	// Floor is the stamp that every write of a field must exceed. It starts as the enrolment's.
	Floor            entry.Stamp
	Transfer, Manage Threshold
	LastResort       bool
	Imported         bool
	Last             Write
}

// Threshold is how many contacts must sign for a role.
type Threshold struct {
	Need  uint8
	Stamp entry.Stamp
}

// Handle is the holder's label. Replay can leave two holders with the same one.
func (h Holder) Handle() string { return h.Fields.Get(entry.FieldHandle) }

// Need is how many contacts must sign for one role.
func (h Holder) Need(role entry.Roles) int {
	switch role {
	case entry.RoleTransfer:
		return int(h.Transfer.Need)
	case entry.RoleManage:
		return int(h.Manage.Need)
	}
	return 1
}

// Contact is one key of one holder. A tombstone has only its Floor, and Last
// if a remove-contact of version 4 left it.
type Contact struct {
	Live bool
	// Floor is the stamp of the last addition or removal.
	Floor entry.Stamp
	Roles entry.Roles
	// RoleStamps (edit, transfer, manage) and DetailsStamp are zero until a
	// write after the addition.
	RoleStamps   [3]entry.Stamp
	Details      DocumentRef
	DetailsStamp entry.Stamp
	Last         Write
	// Range, unless zero, limits the contact to editing the records inside it.
	Range number.Range
}

// UnlimitedRoles are those in which c counts for any change. A contact with a range has none.
func (c Contact) UnlimitedRoles() entry.Roles { return c.Roles.For(nil, c.Range) }

// MaySpeakFor reports whether c is a contact, and op is not beyond a range that it has. A signature that
// lacks the role still shows that someone at the holder wanted the change, but not that of a customer's key.
func (c Contact) MaySpeakFor(op entry.Op) bool { return c.Live && entry.AllRoles.For(op, c.Range) != 0 }

// EditRange is c's range while it has the edit role, and otherwise zero.
func (c Contact) EditRange() number.Range {
	if c.Roles&entry.RoleEdit == 0 {
		return number.Range{}
	}
	return c.Range
}

// DocumentRef locates a document: its hash, and the entry that brought it.
type DocumentRef struct {
	Index uint64     `json:"index"`
	Hash  entry.Hash `json:"hash"`
}

// Holding is a run of numbers that came to one holder together.
type Holding struct {
	Range  number.Range
	Holder entry.HolderID
	// Stamp and Since are those of the transfer, addition or import.
	Stamp    entry.Stamp
	Since    Write
	Imported bool
	Evidence []DocumentRef
}

// MarkKind says what a Mark records.
type MarkKind uint8

// The kinds of mark.
const (
	MarkWithdrawn     MarkKind = 1 // Holder withdrew the transfer whose ID is Hash
	MarkErased        MarkKind = 2 // Holder erased document Hash of entry Index
	MarkErasedByOrder MarkKind = 3 // the same, by the trustees' order
	MarkStolen        MarkKind = 4 // a ruling named the key Hash
	// MarkWithdrawnByContact is MarkWithdrawn in version 3 and not by an order, so it stops no order.
	MarkWithdrawnByContact MarkKind = 5
)

// Mark is a fact that holds for ever once it is put.
type Mark struct {
	Kind   MarkKind
	Holder entry.HolderID
	Hash   entry.Hash
	Index  uint64
}

// Erases reports whether m erases this document, which change c brought at
// index. A holder erases its own personal data; evidence takes an order.
func (m Mark) Erases(index uint64, c *entry.Change, document entry.Attachment) bool {
	if m.Index != index || m.Hash != document.Hash || m.Kind != MarkErasedByOrder && (m.Kind != MarkErased || !document.Personal) {
		return false
	}
	return slices.Contains(c.Parties(), m.Holder)
}

// Erasure is the mark that a valid Erase leaves. order is its Outcome.Order.
func Erasure(op *entry.Erase, order bool) Mark {
	if order {
		return Mark{Kind: MarkErasedByOrder, Holder: op.Holder, Hash: op.Document, Index: op.Index}
	}
	return Mark{Kind: MarkErased, Holder: op.Holder, Hash: op.Document, Index: op.Index}
}

func stolen(key sig.PublicKey) Mark { return Mark{Kind: MarkStolen, Hash: entry.Hash(key)} }
