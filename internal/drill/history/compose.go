package history

import (
	"encoding/binary"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/drill/fastsign"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A composer turns a planner's moves into changes. It reuses its buffers, so
// each result is valid until the next call.
type composer struct {
	*planner
	act       rules.Act
	body      []byte
	signers   []*fastsign.Key
	documents []entry.Document

	record entry.RecordOp
	value  []byte
}

// compose writes out m, which is not a step of the plot.
func (c *composer) compose(m *move) {
	c.signers, c.documents = c.signers[:0], c.documents[:0]
	change := entry.Change{Context: c.context, Stamp: c.stamp(m.at)}
	if m.kind <= moveSpoiled {
		c.record.Holder = c.members[m.holder].id
		c.record.Name = c.layout.name(c.layout.places[m.subject])
		change.Op = c.recordOp(m.kind, m.at, m.fields)
		c.signers = append(c.signers, c.keyring.key(m.key))
	} else {
		change.Op = c.upperOp(m)
	}
	c.body = change.AppendBody(c.body[:0])
	c.act = rules.Act{
		Index: m.at.index(), ID: entry.BodyID(c.body), Context: change.Context, Stamp: change.Stamp, Op: change.Op,
		Signers: c.act.Signers[:0],
	}
	if m.kind == moveEnrol {
		c.members[m.holder].id = c.act.ID
	}
	if m.kind != moveSpoiled {
		for _, key := range c.signers {
			c.act.Signers = append(c.act.Signers, key.Public)
		}
	}
}

// recordOp completes c.record, whose holder and name are set.
func (c *composer) recordOp(kind moveKind, at moment, fields fieldSet) *entry.RecordOp {
	op := &c.record
	op.Addresses, op.Fields = op.Name.Range, op.Fields[:0]
	switch kind {
	case moveCreate:
		op.Action = entry.CodeCreateRecord
	case moveDelete:
		op.Action = entry.CodeDeleteRecord
	default:
		op.Action = entry.CodeEditRecord
	}
	for field, name := range fieldNames {
		if fields&(1<<field) != 0 {
			c.value = c.words.value(c.value[:0], valueNumber(at, field))
			op.Fields = codec.AppendBytes(codec.AppendBytes(op.Fields, name), c.value)
		}
	}
	return op
}

func valueNumber(at moment, field int) uint64 { return at.index()<<2 | uint64(field) }

// upperOp returns an operation on holders or holdings, with the signatures that
// a live leader would ask for.
func (c *composer) upperOp(m *move) entry.Op {
	h, registrar := &c.members[m.holder], c.registrars[0]
	owner := c.keyring.key(h.owner)
	var contact sig.PublicKey
	if m.key != 0 {
		contact = c.keyring.key(m.key).Public
	}
	c.signers = append(c.signers, owner)
	switch m.kind {
	case moveEnrol:
		c.signers = append(c.signers, registrar)
		return enrolment(handleOf(m.holder), c.words.text(valueNumber(m.at, 0)),
			entry.Contact{Key: owner.Public, Roles: entry.AllRoles},
			entry.Contact{Key: c.keyring.key(h.owner + 1).Public, Roles: entry.RoleEdit})
	case moveBind:
		c.signers = append(c.signers[:0], c.trustees[:]...)
		op := new(entry.BindKeys)
		for _, bound := range c.members[m.holder:][:m.subject] {
			for _, key := range []uint32{bound.owner, bound.staff} {
				op.Bindings = append(op.Bindings, entry.Binding{Holder: bound.id, Key: c.keyring.key(key).Public})
			}
		}
		return op
	case moveAllocate, moveTransfer:
		op := &entry.Transfer{
			To:              c.members[m.buyer].id,
			Range:           c.layout.blocks[m.subject].Range,
			KeepAssignments: m.flag,
			Expires:         c.expiry(m.at),
		}
		op.From = h.id
		if m.kind == moveAllocate {
			op.From, c.signers = entry.Pool, c.signers[:0]
		}
		c.signers = append(c.signers, c.keyring.key(c.members[m.buyer].owner), registrar)
		op.Evidence = []entry.Hash{c.attach(m.at)}
		return op
	case moveAddContact:
		return &entry.AddContact{Holder: h.id, Contact: entry.Contact{Key: contact, Roles: entry.RoleEdit}}
	case moveRemoveContact:
		return &entry.RemoveContact{Holder: h.id, Key: contact}
	case moveSetRole:
		return &entry.SetRole{Holder: h.id, Key: contact, Role: entry.RoleTransfer, Grant: m.flag}
	case moveSetDetails:
		return &entry.SetDetails{Holder: h.id, Key: contact, Details: c.attach(m.at)}
	default:
		return &entry.SetFields{Holder: h.id, Fields: entry.Fields{}.With("contact", c.words.text(valueNumber(m.at, 0)))}
	}
}

func (c *composer) attach(at moment) entry.Hash {
	d := c.document(at)
	c.documents = append(c.documents, d)
	return d.Hash()
}

// document is the evidence or the details that the change at a moment brings.
func (w *world) document(at moment) entry.Document {
	r := newRandom(w.Seed, streamSalt, at.index())
	d := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 128), r.next()), r.next())
	d = w.words.value(append(d, "Signed for "...), valueNumber(at, 0))
	d = w.words.value(append(d, " at "...), valueNumber(at, 1))
	// The rest is a scan, which does not compress.
	size := max(len(d), w.DocumentSize)
	for d = slices.Grow(d, size+8-len(d)); len(d) < size; {
		d = binary.BigEndian.AppendUint64(d, r.next())
	}
	return d[:size]
}

// documentBytes is a little more than large documents add to so many changes.
func (w *world) documentBytes(changes uint64) uint64 {
	documents := changes*uint64(w.mix.trades+w.mix.contacts/10)/uint64(w.mix.total) + min(fullTheft, changes/40)
	return documents * uint64(w.DocumentSize)
}

func enrolment(handle, name string, contacts ...entry.Contact) *entry.Enrol {
	return &entry.Enrol{
		Fields:     entry.Fields{}.With(entry.FieldHandle, handle).With("name", name),
		Setup:      entry.Setup{Contacts: contacts, TransferThreshold: 1, ManageThreshold: 1},
		LastResort: true,
	}
}

// appendSigned completes a change's body into an entry.
func appendSigned(b []byte, signer *fastsign.Signer, id entry.ID, keys []*fastsign.Key) []byte {
	var few [3]entry.Signature
	signatures := few[:0]
	for _, key := range keys {
		signatures = append(signatures, entry.Signature{Key: key.Public, Value: signer.Sign(key, id)})
	}
	return entry.AppendSignatures(b, signatures)
}
