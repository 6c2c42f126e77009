package rules

import (
	"slices"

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
	// record is what a record change leaves.
	record Record
}

// Try returns the outcome that a would have on r, and changes nothing. Unless a
// is a record change, it reads no record.
func Try(r Reader, a *Act) Outcome {
	return (&trial{Reader: r, act: a}).run()
}

func (t *trial) run() Outcome {
	op, ok := t.act.Op.(*entry.RecordOp)
	if !ok {
		return ApplyUpper(t, t.act)
	}
	if IsSetChange(t.Meta(), op) {
		return TrySet(upper{t}, t, t.act)
	}
	return writeRecord(t, t.act, op)
}

// readOnly is the upper layers of r, for trying a.
func readOnly(r Reader, a *Act) Upper { return upper{&trial{Reader: r, act: a}} }

// Try is that function for a record change.
func (e *Editor) Try(up Upper, a *Act, op *entry.RecordOp, old Record) Outcome {
	_, out := e.Write(forgetful{up}, a, op, old)
	return out
}

// forgetful drops the one thing that the record layer writes above itself.
type forgetful struct{ Upper }

func (forgetful) PutOrdered(Subject, entry.Stamp) {}

type keyedContact struct {
	key sig.PublicKey
	Contact
}

func (*trial) PutMeta(Meta)                    {}
func (*trial) PutMark(Mark)                    {}
func (*trial) PutOrdered(Subject, entry.Stamp) {}
func (*trial) DeleteHolding(Holding)           {}

func (*trial) PutSetHead(SetID, SetHead)    {}
func (*trial) PutSetList(SetID, SetList)    {}
func (*trial) DeleteSetList(SetID, ListKey) {}
func (*trial) PutWaitingPage(WaitingPage)   {}
func (*trial) DeleteWaitingPage(PageKey)    {}
func (*trial) PutSetSizes(uint32, SetSizes) {}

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
	op, ok := t.act.Op.(*entry.RecordOp)
	if !ok {
		return
	}
	t.record = slices.Clone(rec)
	if len(rec) > MaxTable && recordOutgrows(op, t.Record(name), rec) && !t.Meta().isMarker(op, t.Record(name)) {
		t.outgrown = TooLarge
	}
}
