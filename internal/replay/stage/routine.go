package stage

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A Routine is a transfer, or a change to one contact, with nothing odd about it that a
// scan can see. It has the chunk's Context, a stamp from before it, and distinct, ordinary
// signers. The pool is no party to it, and no ruling Voids it.
//
// It has no pointers, and no ID, which only a withdrawal or a skip needs.
type Routine struct {
	Stamp entry.Stamp
	// Numbers, with Shape, is the range of a transfer, and Expires its expiry.
	Numbers, Expires uint64
	// At is where its Names begin: the holder, the buyer or the contact, its signers, and its documents.
	At                 uint32
	Signers, Documents uint8
	// Place is as in a Tuple.
	Place uint16
	Shape Shape
	Code  entry.Code
	// Roles are those that a contact is added with, granted or denied.
	Roles entry.Roles
	// Flag is a transfer's KeepAssignments, or a role's Grant.
	Flag bool
}

// FirstSigner is the place of a routine's first signer among its names.
const FirstSigner = 2

const routineSize = 48

// NameCount is how many of the Names are the routine's.
func (r *Routine) NameCount() int { return FirstSigner + int(r.Signers) + int(r.Documents) }

// Routines are those of one chunk, in order.
type Routines struct {
	List []Routine
	// Names has holders' IDs and documents' hashes too.
	Names []sig.PublicKey
}

// Memory is about how many bytes the routines hold.
func (rs *Routines) Memory() int {
	return routineSize*cap(rs.List) + len(sig.PublicKey{})*cap(rs.Names)
}

// Party is a routine's holder for n = 0, and a transfer's buyer for n = 1.
func (rs *Routines) Party(r *Routine, n int) *entry.HolderID {
	return (*entry.HolderID)(&rs.Names[int(r.At)+n])
}

// Contact is the key that a routine other than a transfer is about.
func (rs *Routines) Contact(r *Routine) *sig.PublicKey { return &rs.Names[r.At+1] }

// Signers has the key of each of a routine's signatures, good or bad.
func (rs *Routines) Signers(r *Routine) []sig.PublicKey {
	return rs.Names[r.At+FirstSigner:][:r.Signers:r.Signers]
}

// Documents is a transfer's evidence, or a contact's details.
func (rs *Routines) Documents(r *Routine) []sig.PublicKey {
	return rs.Names[r.At+FirstSigner+uint32(r.Signers):][:r.Documents]
}

// AddRoutine adds a change, if a Routine can stand for it. The caller checks that no ruling Voids it.
func (c *Chunk) AddRoutine(p *Plan, place uint16, change *entry.Change) bool {
	if change.Context != c.Context || change.Stamp.Seen > c.Index(place) || !p.areOrdinary(change.Signatures) {
		return false
	}
	r := Routine{Stamp: change.Stamp, At: uint32(len(c.Routines.Names)), Signers: uint8(len(change.Signatures)), Place: place, Code: change.Op.Code()}
	var holder, details entry.Hash
	var other sig.PublicKey
	var documents []entry.Hash
	switch op := change.Op.(type) {
	case *entry.Transfer:
		r.Shape, r.Numbers = ShapeOf(&op.Range)
		if r.Shape == NoShape || op.To == entry.Pool {
			return false
		}
		holder, other, documents = op.From, sig.PublicKey(op.To), op.Evidence
		r.Expires, r.Flag = op.Expires, op.KeepAssignments
	case *entry.AddContact:
		if !op.Range.IsZero() {
			return false
		}
		holder, other, details, r.Roles = op.Holder, op.Contact.Key, op.Contact.Details, op.Contact.Roles
	case *entry.RemoveContact:
		holder, other = op.Holder, op.Key
	case *entry.SetRole:
		holder, other, r.Roles, r.Flag = op.Holder, op.Key, op.Role, op.Grant
	case *entry.SetDetails:
		holder, other, details = op.Holder, op.Key, op.Details
	default:
		return false
	}
	if holder == entry.Pool {
		return false
	}
	if !details.IsZero() {
		documents = []entry.Hash{details}
	}
	names := append(c.Routines.Names, sig.PublicKey(holder), other)
	for i := range change.Signatures {
		names = append(names, change.Signatures[i].Key)
	}
	for _, document := range documents {
		names = append(names, sig.PublicKey(document))
	}
	r.Documents = uint8(len(documents))
	c.Routines = Routines{append(c.Routines.List, r), names}
	return true
}

// areOrdinary reports whether there are signatures, each by another ordinary key.
func (p *Plan) areOrdinary(signatures []entry.Signature) bool {
	for i := range signatures {
		key := &signatures[i].Key
		repeated := slices.ContainsFunc(signatures[:i], func(s entry.Signature) bool { return s.Key == *key })
		if repeated || !p.IsOrdinary(*key) {
			return false
		}
	}
	return len(signatures) > 0
}

// Ops is memory for the operation of one routine at a time.
type Ops struct {
	add     entry.AddContact
	remove  entry.RemoveContact
	role    entry.SetRole
	details entry.SetDetails
}

// Op restores a routine's operation. Unless it is a transfer, it lasts only until spare is used again.
func (rs *Routines) Op(r *Routine, spare *Ops) entry.Op {
	holder, documents := rs.Party(r, 0), rs.Documents(r)
	var details entry.Hash
	if len(documents) > 0 {
		details = entry.Hash(documents[0])
	}
	switch r.Code {
	case entry.CodeAddContact, entry.CodePutContact:
		contact := entry.Contact{Key: *rs.Contact(r), Roles: r.Roles, Details: details}
		spare.add = entry.AddContact{Holder: *holder, Contact: contact, Put: r.Code == entry.CodePutContact}
		return &spare.add
	case entry.CodeRemoveContact:
		spare.remove = entry.RemoveContact{Holder: *holder, Key: *rs.Contact(r)}
		return &spare.remove
	case entry.CodeSetRole:
		spare.role = entry.SetRole{Holder: *holder, Key: *rs.Contact(r), Role: r.Roles, Grant: r.Flag}
		return &spare.role
	case entry.CodeSetDetails:
		spare.details = entry.SetDetails{Holder: *holder, Key: *rs.Contact(r), Details: details}
		return &spare.details
	}
	op := &entry.Transfer{From: *holder, To: *rs.Party(r, 1), KeepAssignments: r.Flag, Expires: r.Expires}
	r.Shape.Restore(r.Numbers, &op.Range)
	for _, document := range documents {
		op.Evidence = append(op.Evidence, entry.Hash(document))
	}
	return op
}

// Act restores all of a routine, in memory of its own.
func (c *Chunk) Act(r *Routine) *rules.Act {
	var spare *Ops
	if r.Code != entry.CodeTransfer {
		spare = new(Ops)
	}
	change := entry.Change{Context: c.Context, Stamp: r.Stamp, Op: c.Routines.Op(r, spare)}
	const usualBody = 192
	id := entry.BodyID(change.AppendBody(make([]byte, 0, usualBody)))
	a := &rules.Act{Index: c.Index(r.Place), ID: id, Context: c.Context, Stamp: r.Stamp, Op: change.Op, Signers: make([]sig.PublicKey, 0, r.Signers)}
	for n, key := range c.Routines.Signers(r) {
		if !c.isBad(a.Index, n) {
			a.Signers = append(a.Signers, key)
		}
	}
	return a
}
