package holdings

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// Country is a holder's after the chunks so far, once they are drained.
func (s *Sequence) Country(id entry.HolderID) string { return s.alone.country(id) }

func (ap *applier) country(id entry.HolderID) string {
	h, _ := ap.state.Holder(id)
	return h.Fields.Get("country")
}

func namesCountry(op *entry.SetFields) bool {
	for name, _, rest := op.Fields.Cut(); len(name) > 0; name, _, rest = rest.Cut() {
		if string(name) == "country" {
			return true
		}
	}
	return false
}

// formerCountry returns the country of the holder for which a may set another.
func (ap *applier) formerCountry(a *rules.Act) string {
	if op, ok := a.Op.(*entry.SetFields); ok && ap.plan.TakesNotes() && !a.Voided && namesCountry(op) {
		return ap.country(op.Holder)
	}
	return ""
}

// notesOn returns those on a change that had an effect.
func (ap *applier) notesOn(a *rules.Act, out *rules.Outcome, formerCountry string) (notes stage.Notes) {
	if !ap.plan.TakesNotes() {
		return nil
	}
	switch op := a.Op.(type) {
	case *entry.RecordOp:
		return notes.AddWrite(ap.state.Meta(), a, op, out)
	case *entry.SetFields:
		if namesCountry(op) {
			return notes.AddCountry(a.Index, &op.Holder, formerCountry)
		}
	case *entry.Transfer:
		seen := a.Stamp.Seen
		if out.Order { // which is admitted however old its draft
			seen = a.Index
		}
		for _, numbers := range out.Moved {
			notes = notes.AddTransfer(a.Index, seen, numbers, &op.To)
		}
	}
	return notes
}

// noteQuick is given each routine that succeeded quickly.
func (s *Sequence) noteQuick(w *Work, st *step) {
	if st.owner < holderShards || !s.plan.TakesNotes() {
		return
	}
	transfer := w.routine(st.ref)
	var numbers number.Range
	transfer.Shape.Restore(transfer.Numbers, &numbers)
	w.notes = w.notes.AddTransfer(w.chunk.Index(transfer.Place), transfer.Stamp.Seen, numbers, w.chunk.Routines.Party(transfer, 1))
}

// noteImport is given each entry other than a change that succeeded. Shards make their own notes on an import.
func (s *Sequence) noteImport(w *Work, it *item) {
	if s.plan.Shards > 0 || !s.plan.TakesNotes() || entry.TypeOf(it.raw) != entry.TypeImport {
		return
	}
	_, items, _ := entry.AppendImport(nil, it.raw) // it has been applied, so it is well formed
	for _, item := range items {
		if item.What == entry.ImportRecord && item.Name.Kind == entry.KindHolding {
			w.notes = w.notes.AddImport(it.Index, item.Name, s.alone.state.Record(item.Name))
		}
	}
}

// passOnNotes puts them among the skips, once the work is applied.
func (w *Work) passOnNotes() {
	w.Skips, w.notes = stage.AppendNotes(w.Skips, w.chunk.First, slices.Clone(w.notes)), w.notes[:0]
}
