package rules

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

// trial is a Store that only looks at what is written to it. No operation
// reads its own writes, so the outcome is the same as on the real store.
type trial struct {
	Reader
	act *Act
	// outgrown is the limit, if any, past which a write would take an object.
	outgrown Irregularity
	contact  *keyedContact
}

type keyedContact struct {
	key sig.PublicKey
	Contact
}

func (*trial) Expired(uint64) []entry.Name     { return nil }
func (*trial) PutMeta(Meta)                    {}
func (*trial) PutMark(Mark)                    {}
func (*trial) PutOrdered(Subject, entry.Stamp) {}
func (*trial) DeleteHolding(Holding)           {}

func (t *trial) PutHolder(id entry.HolderID, h Holder) {
	was, _ := t.Holder(id)
	if outgrows(len(was.Fields), len(h.Fields)) {
		t.outgrown = TooLarge
	}
}

func (t *trial) PutContact(_ entry.HolderID, key sig.PublicKey, c Contact) {
	t.contact = &keyedContact{key, c}
}

func (t *trial) PutHolding(h Holding) {
	// What is left of a holding that a change splits is put back as it was.
	if n := len(h.Evidence); n > MaxEvidence && h.Evidence[n-1].Index == t.act.Index {
		t.outgrown = TooMuchEvidence
	}
}

func (t *trial) PutRecord(name entry.Name, rec Record) {
	if op, ok := t.act.Op.(*entry.RecordOp); ok && len(rec) > MaxTable && recordOutgrows(op, t.Record(name), rec) {
		t.outgrown = TooLarge
	}
}
