package replay

import (
	"iter"
	"math"
	"sort"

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
	costLimit *stage.CostLimit
	cost      stage.Cost
	op        entry.Op
	// copied is the part of cost.Bytes by which records that existed have grown.
	copied int64
	// fields is the size of the change's own, if it is to a record.
	fields int64
	// runs are the ascending ranges at which the change may write or cut a record.
	runs []number.Range
	// name and rec are the record that it read last.
	name entry.Name
	rec  rules.Record
}

// These are about what the trie takes for a piece of a holding's evidence, and for a contact.
const documentBytes, contactBytes = 40, 256

// stepCopies is how many times over what one step adds to a record is held while it is built.
const stepCopies = 4

func (m *meter) apply(a *rules.Act) rules.Outcome {
	*m = meter{Store: m.Store, costLimit: m.costLimit, op: a.Op, runs: m.runs[:0]}
	if op, ok := a.Op.(*entry.RecordOp); ok {
		m.fields = int64(len(op.Fields))
	}
	out := rules.Apply(m, a)
	m.cost.Bytes += stage.BytesPerRange * int64(len(out.Misses)+len(out.Moved))
	m.costLimit.SpendWithCopies(m.cost, m.copied)
	return out
}

// stop spends all of the allowance.
func (m *meter) stop() { m.costLimit.Allows(math.MaxInt64) }

// mayTake reports whether so many more bytes are allowed. If not, it spends them.
func (m *meter) mayTake(bytes int64) bool {
	if bytes > m.costLimit.Allowance.Bytes-m.costLimit.Spent().Bytes {
		m.costLimit.Spend(stage.Cost{Bytes: bytes})
	}
	return !m.costLimit.Stopped()
}

// mayGrow reports whether the record in hand may be cut, or written, at each of the runs. It asks
// beforehand, since nothing can stop that step halfway. added is what it takes besides its pieces' copies.
func (m *meter) mayGrow(added int64) bool {
	for p := range m.rec.Pieces(m.name) {
		first := sort.Search(len(m.runs), func(i int) bool { return !m.runs[i].Last.Less(p.Range.First) })
		end := sort.Search(len(m.runs), func(i int) bool { return p.Range.Last.Less(m.runs[i].First) })
		added += int64(end-first) * (int64(len(p.Cell)) + m.fields)
		// The new cell is worked out even for a piece that does not take it.
		m.cost.Reads += m.fields / stage.BytesPerRead
	}
	return m.mayTake(stepCopies * added)
}

// Holdings finds the runs. The rules ask only once the signers have authority, and touch only their own holder's numbers.
func (m *meter) Holdings(r number.Range, dst []rules.Holding) []rules.Holding {
	all := m.Store.Holdings(r, dst)
	found := all[len(dst):]
	m.cost.Reads += int64(len(found))
	switch op := m.op.(type) {
	case *entry.Transfer:
		// These are not joined, since any of them may be superseded and stay.
		for _, h := range found {
			if part, ok := h.Range.Intersect(r); ok && h.Holder == op.From {
				m.runs = append(m.runs, part)
			}
		}
	case *entry.RecordOp:
		for _, h := range found {
			if part, ok := h.Range.Intersect(r); ok && h.Holder == op.Holder {
				m.runs = number.Extend(m.runs, part)
			}
		}
		var created int64
		if op.Action == entry.CodeCreateRecord || op.Name.Kind == entry.KindHolding && m.Meta().Version >= rules.MergeVersion {
			created = int64(len(m.runs)) * m.fields
		}
		m.mayGrow(created)
	}
	if m.costLimit.Stopped() {
		return dst
	}
	return all
}

// Record comes before Holdings for a change to a record, and after it for a sale.
func (m *meter) Record(name entry.Name) rules.Record {
	m.name, m.rec = name, m.Store.Record(name)
	m.cost.Reads += piecesOf(name, m.rec) + readsOfLarge(len(m.rec))
	if m.costLimit.Stopped() || len(m.runs) > 0 && !m.mayGrow(0) {
		return nil
	}
	return m.rec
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

// PutRecord adds up the change's records, since one sale may cut any number, each by too little to be counted.
// The rules read each just before they write it.
func (m *meter) PutRecord(name entry.Name, rec rules.Record) {
	grown := max(0, int64(len(rec)-len(m.rec))-m.fields)
	m.cost.Bytes += grown
	if len(m.rec) > 0 {
		m.copied += grown
	}
	if m.mayTake(m.cost.Bytes) {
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
	m.cost.Reads += readsOfLarge(size)
	m.costLimit.Spend(stage.Cost{Reads: m.cost.Reads})
	m.cost.Reads = 0
}

func (m *meter) PutHolder(id entry.HolderID, h rules.Holder) {
	m.cost.Reads += readsOfLarge(len(h.Fields))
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

// readsOfLarge is what a value of this size costs for being large.
func readsOfLarge(size int) int64 {
	if size <= rules.MaxTable {
		return 0
	}
	return int64(size) / stage.BytesPerRead
}

func piecesOf(name entry.Name, rec rules.Record) (pieces int64) {
	for range rec.Pieces(name) {
		pieces++
	}
	return pieces
}
