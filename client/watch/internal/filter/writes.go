package filter

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

// Writes tell whether a change was logged before, or overtaken by a later one. No entry leaves a stamp that has
// seen more than its own index, so that depends only on the log since the change was drafted. They are therefore
// in no position: a watch that meets an older draft reads those entries again, and gives them to Recall.
type Writes struct {
	// From is the first entry that they account for.
	From uint64
	// stamps has the highest of each object. Objects whose digests collide share one.
	stamps map[uint64]entry.Stamp
	// swept is how many there were when the expired ones last went.
	swept int
}

// objectOf returns what op writes, such that an honest change always exceeds the stamps of the earlier ones to it.
func objectOf(op entry.Op) (object uint64, stamped bool) {
	if set, ok := rules.SetChangeOf(rules.SetsVersion, op); ok { // a page has its list's stamp, and does nothing by itself
		return digestOf([]byte(set.Name)), set.Action != rules.SetPage
	}
	record, ok := op.(*entry.RecordOp)
	if !ok || record.Holder == entry.Pool {
		return 0, op.Code() == entry.CodeSetFields
	}
	what := record.Name.Append(nil)
	if record.Name.Kind == entry.KindAssignment { // syncs write its parts, and their own columns, side by side
		what = record.Addresses.Append(what)
		for name := range record.Fields.All() {
			if record.Action == entry.CodeEditRecord {
				what = append(append(what, name...), 0)
			}
		}
	}
	return digestOf(what), true
}

func digestOf(b []byte) uint64 {
	sum := sha256.Sum256(b)
	return binary.BigEndian.Uint64(sum[:])
}

// hasExpired reports whether a record change with this stamp is too old to be valid at an entry.
func hasExpired(stamp entry.Stamp, index uint64) bool { return stamp.Seen+rules.Window < index }

// mayBeOld judges a change that is not dated ahead of the log. unsure means that it says yes only for want of entries before From.
func (w *Writes) mayBeOld(change *entry.Change, index uint64) (old, unsure bool) {
	object, stamped := objectOf(change.Op)
	if !stamped {
		return false, false
	}
	if hasExpired(change.Stamp, index) || !w.stamps[object].Less(change.Stamp) {
		return true, false
	}
	unsure = change.Stamp.Seen < w.From
	return unsure, unsure
}

// take follows a change that names the holder, valid or not, in any order. leaves is as in a step.
func (w *Writes) take(op entry.Op, leaves entry.Stamp) {
	object, stamped := objectOf(op)
	if !stamped {
		return
	}
	if w.stamps == nil {
		w.stamps = map[uint64]entry.Stamp{}
	}
	if w.stamps[object] = w.stamps[object].Max(leaves); len(w.stamps) > 2*w.swept {
		maps.DeleteFunc(w.stamps, func(_ uint64, stamp entry.Stamp) bool { return hasExpired(stamp, leaves.Seen) })
		w.swept = len(w.stamps)
	}
}

func (w *Writes) clone() Writes { return Writes{w.From, maps.Clone(w.stamps), w.swept} }

// Recall adds an entry before Writes.From to them. Lower that once they have every entry in between.
func (f *Filter) Recall(epochs []rules.Epoch, e *Entry) {
	if slices.Contains(e.parties, f.Holder) {
		f.Writes.take(e.Change.Op, newStep(epochs, e.Index, e.Change, e.Signers()).leaves)
	}
}
