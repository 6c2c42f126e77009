package replay

import (
	"math"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// lostFrom reports whether the earlier quarantine has a verdict that l lacks.
func (r *run) lostFrom(l *Ledger) bool {
	if r.earlier == nil {
		return false
	}
	judged := l.Finder()
	for v := range r.earlier.All() {
		if v.Index < r.Size && judged.Find(v.Index) == nil {
			return true
		}
	}
	return false
}

// ledgerWriter writes a ledger. Between the verdicts that it is given, it keeps the
// earlier ones whose entries have become holes.
type ledgerWriter struct {
	*Ledger
	earlier verdict.Finder
	next    *verdict.Verdict
	size    uint64
}

func (r *run) newLedgerWriter() *ledgerWriter {
	w := &ledgerWriter{Ledger: newLedger(r.Scratch), earlier: r.earlier.Finder(), size: r.Size}
	w.next, _ = w.earlier.From(0)
	return w
}

var noAction = appendWhole(nil, Action{})

func (w *ledgerWriter) write(v *verdict.Verdict, action []byte) {
	w.keep(v.Index)
	if w.next != nil && w.next.Index == v.Index {
		w.next, _ = w.earlier.From(v.Index + 1)
	}
	w.add(v, action)
}

func (w *ledgerWriter) keep(end uint64) {
	for ; w.next != nil && w.next.Index < end; w.next, _ = w.earlier.From(w.next.Index + 1) {
		w.add(w.next, noAction)
	}
}

func (w *ledgerWriter) finish(into *Result) error {
	w.keep(w.size)
	return into.setLedger(w.Ledger)
}

func (r *Result) setLedger(l *Ledger) error {
	r.Ledger, r.Quarantine = l, nil
	if l.Len() <= verdict.MaxListed {
		r.Quarantine = l.List()
	}
	return l.Err()
}

// rebuilt is the position in Epochs of the latest recovery before the entry at
// index. It is the founding's if the rules for that entry take account of none.
func (r *run) rebuilt(index uint64) int {
	for i, e := range slices.Backward(r.Epochs) {
		if e.IsRecovery() && e.Index <= index && r.version(index) > 1 {
			return i
		}
	}
	return 0
}

// lapse ends the claims that a, which was applied, overrode.
func (r *run) lapse(j *verdict.Judge, a *rules.Act) {
	j.Lapse(a.Op)
	for _, e := range slices.Backward(r.Epochs) {
		if e.Index <= a.Index {
			if e.IsRanked() {
				j.Replace(a)
			}
			return
		}
	}
}

// claimsOf restores the claims that a ledger and its repairs have left, less
// those that were undone by the recovery at that position in Epochs.
func (r *run) claimsOf(l *Ledger, repairs *spill.List, epoch int) *verdict.Judge {
	j, earlier, repair := &verdict.Judge{Scratch: r.Scratch}, r.earlier.Finder(), repairs.At(0)
	reach := func(index uint64) {
		for ; !repair.Done() && repair.Key < index; repair.Next() {
			change := parseAction(repair.Key, repair.Record).Change
			r.lapse(j, &rules.Act{Index: repair.Key, Stamp: change.Stamp, Op: change.Op})
		}
	}
	since, place := r.Epochs[epoch].Index, 0
	if r.earlier == nil || epoch >= r.earlierFor { // that recovery skipped all that is skipped now
		_, place = l.Finder().From(since)
	}
	for line := range l.Lines(place) {
		var undone *verdict.Verdict
		if line.Index < since {
			undone = earlier.Find(line.Index)
		}
		if line.Code() == 0 || undone != nil && !undone.Partly() {
			continue
		}
		op := opOf(line.action)
		if undone != nil {
			line.Skipped = beyond(op, &line.Verdict, undone.Skipped)
			if !line.Partly() {
				continue
			}
		}
		reach(line.Index)
		j.Claim(op, &line.Verdict)
	}
	reach(math.MaxUint64)
	return j
}

// beyond is the numbers at which v skips op, other than some.
func beyond(op entry.Op, v *verdict.Verdict, some []number.Range) (rest []number.Range) {
	skipped := v.Skipped
	if whole, _ := entry.Addresses(op); !v.Partly() {
		skipped = []number.Range{whole}
	}
	for _, r := range skipped {
		// Both lists ascend, and both may be long.
		for len(some) > 0 && some[0].Last.Less(r.First) {
			some = some[1:]
		}
		met := 0
		for met < len(some) && some[met].Overlaps(r) {
			met++
		}
		rest = append(rest, r.Without(some[:met])...)
	}
	return rest
}
