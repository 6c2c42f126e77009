package rules

import (
	"iter"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// A RecordWrite is a record change with what Editor.Write made of it.
type RecordWrite struct {
	Act     *Act
	Op      *entry.RecordOp
	Was, Is Record
	Outcome *Outcome
	// Meta is that of the state. If ReadsWholeRecord, Was must be exact at every number of its name.
	Meta *Meta
	// Keys is needed if Meta.CountsKeys.
	Keys Keyring
}

// ReadsWholeRecord reports whether the test of a record change reads the record beyond the change's addresses.
func (m *Meta) ReadsWholeRecord() bool { return m.since4() }

// MayBeIrregular is all that a replay need ask about an ordinary edit. is is the
// record that op leaves.
func MayBeIrregular(op *entry.RecordOp, is Record) bool {
	return op.Action != entry.CodeEditRecord || op.Name.Kind == entry.KindHolding || len(is) > MaxTable
}

// Irregular is the function of that name for a record change. others must yield
// every record with the same CoveringPrefix, each once, and may yield any others. It
// may be nil if there are fewer than MaxCrowd.
func (w RecordWrite) Irregular(others iter.Seq2[entry.Name, Record]) Irregularity {
	if !w.Outcome.Effect || w.Outcome.Order {
		return Regular
	}
	if !isLive(w.Op, w.Was) {
		switch {
		case w.Op.Addresses != w.Op.Name.Range:
			return PartOfName
		case others != nil && isCrowded(w.Op.Name, w.Act.Index, others):
			return Crowded
		case !w.Outcome.Clean() || len(w.Act.Barred) > 0:
			return PartOfName
		}
	}
	return w.Besides()
}

// Besides is the function of that name for a record change.
func (w RecordWrite) Besides() Irregularity {
	if len(w.Is) > MaxTable && w.Meta.isMarker(w.Op, w.Was) {
		return w.irregularKeys()
	}
	if recordOutgrows(w.Op, w.Was, w.Is) {
		return TooLarge
	}
	if w.Meta.ReadsWholeRecord() && outgrowsWhole(w.Op.Name, w.Act.Index, w.Was, w.Is) {
		return TooManyParts
	}
	return w.irregularKeys()
}

// Besides says how a change that is PartOfName would be irregular if that were no fault. An honest change
// that a forgery left without some of its numbers is of that kind too, and only this tells the two apart.
func Besides(r Reader, a *Act) Irregularity { return judgeWrite(r, a, RecordWrite.Besides) }

func irregularInState(r Reader, a *Act, op *entry.RecordOp) Irregularity {
	return judgeWrite(r, a, func(w RecordWrite) Irregularity { return w.Irregular(crowdOf(r, op.Name)) })
}

// judgeWrite shows judge what a record change would make of its record.
func judgeWrite(r Reader, a *Act, judge func(RecordWrite) Irregularity) Irregularity {
	op := a.Op.(*entry.RecordOp)
	was := r.Record(op.Name)
	e := editors.Get().(*Editor)
	defer editors.Put(e)
	is, out := e.Write(readOnly(r, a), a, op, was)
	return judge(RecordWrite{Act: a, Op: op, Was: was, Is: is, Outcome: &out, Meta: r.Meta(), Keys: keyringOf(r)})
}

// isLive reports whether rec exists at any of op's addresses.
func isLive(op *entry.RecordOp, rec Record) bool {
	for p := range rec.Pieces(op.Name) {
		if p.Cell.Live() && p.Range.Overlaps(op.Addresses) {
			return true
		}
	}
	return false
}

// recordOutgrows compares the largest tables that a record has at op's addresses.
func recordOutgrows(op *entry.RecordOp, was, is Record) bool {
	largest := func(rec Record) (size int) {
		for p := range rec.Pieces(op.Name) {
			if p.Range.Overlaps(op.Addresses) {
				size = max(size, len(p.Cell.Open().Fields))
			}
		}
		return size
	}
	return len(is) > MaxTable && outgrows(largest(was), largest(is))
}

// A record may take roomPerSale more for each cut that a transfer has made in it, up to mostAllowed in all.
const (
	roomPerSale = 2 << 10
	mostAllowed = 2 << 20
)

// outgrowsWhole reports whether the change at index grows all of a record's pieces together past their limit.
// Transfers cut a record further than that, so a change that adds no piece has room for those.
func outgrowsWhole(name entry.Name, index uint64, was, is Record) bool {
	if len(is) <= MaxRecord {
		return false
	}
	// Expired tombstones are gone from is, and may or may not be from was.
	was = new(Editor).Prune(name, was, index)
	if len(is) <= len(was) {
		return false
	}
	count := func(rec Record) (pieces, deleted int) {
		for p := range rec.Pieces(name) {
			pieces++
			if !p.Cell.Live() && p.Cell.Open().Last != (Write{}) {
				deleted++
			}
		}
		return pieces, deleted
	}
	before, _ := count(was)
	after, deleted := count(is)
	sales := len(liveRuns(name, is)) - 1 - deleted
	return after > before || len(is) > min(MaxRecord+sales*roomPerSale, mostAllowed)
}

// CoveringPrefix is the smallest aligned block that contains r.
func CoveringPrefix(r number.Range) number.Range {
	return number.Prefix(r.Family, r.First, r.CommonBits())
}

// crowdOf yields, among a few others, the records with name's covering prefix.
// Each of them has the first number of that prefix's upper half.
func crowdOf(r Reader, name entry.Name) iter.Seq2[entry.Name, Record] {
	whole := name.Range
	middle := number.Prefix(whole.Family, whole.Last, min(whole.CommonBits()+1, whole.Family.Bits())).First
	return r.Records(number.Single(whole.Family, middle))
}

// isCrowded reports whether MaxCrowd other records with name's covering prefix
// have a cell, live or not, as of the change at index.
func isCrowded(name entry.Name, index uint64, others iter.Seq2[entry.Name, Record]) bool {
	prefix := CoveringPrefix(name.Range)
	crowd := 0
	for other, rec := range others {
		if other != name && CoveringPrefix(other.Range) == prefix && rec.hasCell(other, index) {
			crowd++
		}
		if crowd == MaxCrowd {
			return true
		}
	}
	return false
}

// hasCell reports whether anything is left of rec once it is pruned as of index.
func (rec Record) hasCell(name entry.Name, index uint64) bool {
	for p := range rec.Pieces(name) {
		if p.Cell.Live() || p.Cell.expiry() > Period(index) {
			return true
		}
	}
	return false
}
