package rules

import (
	"errors"
	"iter"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// A Registry is a Directory whose holdings can be read one at a time.
type Registry interface {
	Directory
	// EachHolding yields, in ascending order, the holdings that overlap r.
	EachHolding(r number.Range) iter.Seq[Holding]
	// EachHeld yields the range of each of a holder's holdings.
	EachHeld(id entry.HolderID) iter.Seq[number.Range]
}

// FewReads is several times what an everyday change reads. One read is a holding
// or a record, and a large one counts for one more for each readBytes.
const FewReads = 64

const readBytes = 4 << 10

// ErrTooWide is no refusal. It says that a change cannot be judged within the reads that were allowed.
var ErrTooWide = errors.New("judging the change takes more reads than were allowed")

// A meter counts what admission reads, and cuts every list short once that is past a limit.
type meter struct {
	Registry
	limit, reads int
	// lastHeld is valid if a list of holdings was cut short, and is the last one in it.
	lastHeld number.Range
}

func (m *meter) count(bytes int) { m.reads += 1 + bytes/readBytes }

func (m *meter) exhausted() bool { return m.reads > m.limit }

func (m *meter) Holdings(r number.Range, dst []Holding) []Holding {
	for h := range m.EachHolding(r) {
		dst = append(dst, h)
		m.count(len(h.Evidence) * len(entry.Hash{}))
		if m.exhausted() {
			m.lastHeld = h.Range
			break
		}
	}
	return dst
}

func (m *meter) Record(name entry.Name) Record {
	rec := m.Registry.Record(name)
	m.reads += len(rec) / readBytes
	return rec
}

func (m *meter) Records(r number.Range) iter.Seq2[entry.Name, Record] {
	return func(yield func(entry.Name, Record) bool) {
		for name, rec := range m.Registry.Records(r) {
			// Sales make a holding's own record large, and nearly every change around it passes over it
			// by its name. A transfer that rewrites it pays through Record.
			if name.Kind == entry.KindHolding {
				m.count(0)
			} else {
				m.count(len(rec))
			}
			if m.exhausted() || !yield(name, rec) {
				return
			}
		}
	}
}

func (m *meter) SetHeads(r number.Range) iter.Seq2[SetID, SetHead] {
	return func(yield func(SetID, SetHead) bool) {
		for id, head := range m.Registry.SetHeads(r) {
			m.count(int(head.Size)) // only a transfer asks, and it removes all those lists
			if m.exhausted() || !yield(id, head) {
				return
			}
		}
	}
}

func (m *meter) SetLists(id SetID, from entry.Stamp) iter.Seq[SetList] {
	return metered(m, m.Registry.SetLists(id, from))
}

func (m *meter) WaitingPages(from SetID) iter.Seq[WaitingPage] {
	return metered(m, m.Registry.WaitingPages(from))
}

// metered counts one read for each row, since admission does not read their texts.
func metered[T any](m *meter, rows iter.Seq[T]) iter.Seq[T] {
	return func(yield func(T) bool) {
		for row := range rows {
			m.count(0)
			if m.exhausted() || !yield(row) {
				return
			}
		}
	}
}

// known returns those of a trial's misses that lie among the holdings that it was shown.
// Past those, the trial took every number for nobody's.
func (m *meter) known(misses []Miss) (known []Miss) {
	if !m.lastHeld.Valid() {
		return misses
	}
	shown := m.lastHeld.Family.All()
	shown.Last = m.lastHeld.Last
	for _, miss := range misses {
		if part, ok := miss.Range.Intersect(shown); ok {
			known = append(known, Miss{part, miss.Fault})
		}
	}
	return known
}
