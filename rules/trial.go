package rules

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

// trial is a Store that only looks at what is written to it. No operation
// reads its own writes, so the outcome is the same as on the real store.
type trial struct {
	Reader
	oversized bool
	contact   *keyedContact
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
	t.oversized = t.oversized || len(h.Fields) > max(MaxTable, len(was.Fields))
}

func (t *trial) PutContact(_ entry.HolderID, key sig.PublicKey, c Contact) {
	t.contact = &keyedContact{key, c}
}

func (t *trial) PutHolding(h Holding) { t.oversized = t.oversized || len(h.Evidence) > MaxEvidence }

func (t *trial) PutRecord(name entry.Name, rec Record) {
	if len(rec) <= MaxTable || len(rec) <= len(t.Record(name)) {
		return
	}
	for p := range rec.Pieces(name) {
		t.oversized = t.oversized || len(p.Cell.Open().Fields) > MaxTable
	}
}
