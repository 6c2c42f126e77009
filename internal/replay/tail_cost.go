package replay

import (
	"iter"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A meter is a Store that spends an allowance on what one change takes on the trie. The tables' count
// would not do: they put off cutting a record, and never make one that is dropped before it is read.
//
// Once the allowance is spent it hides holdings and records, so that the change in hand ends quickly.
// The state is then wrong, and no seal may be compared with it.
type meter struct {
	rules.Store
	brake *stage.Brake
	cost  stage.Cost
	// fields is the size of the change's own, if it is to a record, and holdings the most that it has read at once.
	fields, holdings int64
	// size, pieces and largest are of the record that it read last.
	size, pieces, largest int64
}

// These are about what the trie takes for a piece of a holding's evidence, and for a contact.
const documentBytes, contactBytes = 40, 256

// stepCopies is how many times over what one step adds to a record is held while it is built.
const stepCopies = 4

func (m *meter) apply(a *rules.Act) rules.Outcome {
	*m = meter{Store: m.Store, brake: m.brake}
	if op, ok := a.Op.(*entry.RecordOp); ok {
		m.fields = int64(len(op.Fields))
	}
	out := rules.Apply(m, a)
	m.cost.Bytes += stage.BytesPerRange * int64(len(out.Misses)+len(out.Moved))
	m.brake.Spend(m.cost)
	return out
}

// mayGrow reports whether the record in hand may be cut, or written, at each of the holdings.
func (m *meter) mayGrow() bool {
	need := stepCopies * (m.holdings*(m.largest+m.fields) + m.pieces*m.fields)
	if need > m.brake.Allowance.Bytes-m.brake.Spent().Bytes {
		m.brake.Spend(stage.Cost{Bytes: need}) // beforehand, since nothing can stop that step halfway
	}
	return !m.brake.Stopped()
}

func (m *meter) Holdings(r number.Range, dst []rules.Holding) []rules.Holding {
	all := m.Store.Holdings(r, dst)
	found := int64(len(all) - len(dst))
	m.cost.Reads += found
	m.holdings = max(m.holdings, found)
	if !m.mayGrow() {
		return dst
	}
	return all
}

func (m *meter) Record(name entry.Name) rules.Record {
	rec := m.Store.Record(name)
	m.size, m.pieces, m.largest = int64(len(rec)), 0, 0
	for p := range rec.Pieces(name) {
		m.pieces++
		m.largest = max(m.largest, int64(len(p.Cell)))
	}
	m.cost.Reads += m.pieces
	m.noteLarge(len(rec))
	if !m.mayGrow() {
		return nil
	}
	return rec
}

func (m *meter) Records(r number.Range) iter.Seq2[entry.Name, rules.Record] {
	return func(yield func(entry.Name, rules.Record) bool) {
		for name, rec := range m.Store.Records(r) {
			m.cost.Reads++
			if !yield(name, rec) {
				return
			}
		}
	}
}

// PutRecord spends at once, since one sale may cut any number of records. The rules read each just before they write it.
func (m *meter) PutRecord(name entry.Name, rec rules.Record) {
	m.brake.Spend(stage.Cost{Bytes: int64(len(rec)) - m.size - m.fields})
	if !m.brake.Stopped() {
		m.Store.PutRecord(name, rec)
		m.spendOnCrowd(name)
	}
}

// spendOnCrowd counts the records with name's covering prefix, which the next seal hashes together.
// Each of them has the first number of that prefix's upper half.
func (m *meter) spendOnCrowd(name entry.Name) {
	prefix := rules.CoveringPrefix(name.Range)
	middle := number.Prefix(prefix.Family, prefix.Last, min(prefix.CommonBits()+1, prefix.Family.Bits())).First
	size := 0
	for other, rec := range m.Store.Records(number.Single(prefix.Family, middle)) {
		if rules.CoveringPrefix(other.Range) == prefix {
			m.cost.Reads++
			size += len(rec)
		}
	}
	m.noteLarge(size)
	m.brake.Spend(m.cost)
	m.cost = stage.Cost{}
}

func (m *meter) PutHolder(id entry.HolderID, h rules.Holder) {
	m.noteLarge(len(h.Fields))
	m.Store.PutHolder(id, h)
}

func (m *meter) PutContact(id entry.HolderID, key sig.PublicKey, c rules.Contact) {
	m.cost.Bytes += contactBytes
	m.Store.PutContact(id, key, c)
}

func (m *meter) PutHolding(h rules.Holding) {
	m.cost.Bytes += documentBytes * int64(len(h.Evidence))
	m.Store.PutHolding(h)
}

func (m *meter) noteLarge(size int) {
	if size > rules.MaxTable {
		m.cost.Reads += int64(size) / stage.BytesPerRead
	}
}
