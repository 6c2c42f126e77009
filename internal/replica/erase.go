package replica

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// erase carries out the erasures among the entries of a round that is saved,
// and led to s. Those that a replica passes over, archive.Maintain finds.
func (r *Replica) erase(s *state.State, entries [][]byte) error {
	for _, b := range entries {
		if key, c := archive.Erasure(b); c != nil && r.erases(s, c) {
			if err := r.archive.Documents.Erase(key); err != nil {
				return err
			}
		}
	}
	return nil
}

// erasedIn returns those documents of the entry at index that the saved state marks as erased.
func (r *Replica) erasedIn(index uint64, logged []byte) (erased []document.Key) {
	source := document.ParseUnlessRecord(logged)
	if source == nil {
		return nil
	}
	s := r.line.Load().base().state
	if view := r.view.Load(); view != nil { // readers get a state a moment before the line does
		s = view.State
	}
	for _, d := range source.Documents() {
		erasedBy := func(party entry.HolderID) bool {
			return marked(s, &entry.Erase{Holder: party, Index: index, Document: d.Hash}, source, d)
		}
		if slices.ContainsFunc(source.Parties(), erasedBy) {
			erased = append(erased, document.Key{Index: index, Hash: d.Hash})
		}
	}
	return erased
}

// marked reports whether s has a mark of op that erases document d of source.
func marked(s *state.State, op *entry.Erase, source *entry.Change, d entry.Attachment) bool {
	return slices.ContainsFunc([]rules.Mark{rules.Erasure(op, false), rules.Erasure(op, true)}, func(m rules.Mark) bool {
		return m.Erases(op.Index, source, d) && s.Marked(m)
	})
}

func (r *Replica) erasureCounts(_ uint64, c *entry.Change) bool {
	return r.erases(r.line.Load().base().state, c)
}

// erases reports whether the erasure c took effect in s, and its holder had the
// right to the document that it names.
func (r *Replica) erases(s *state.State, c *entry.Change) bool {
	op, ok := c.Op.(*entry.Erase)
	if !ok {
		return false
	}
	b, err := r.archive.Log.Entry(op.Index)
	if err != nil {
		return false
	}
	source, err := entry.ParseChange(b)
	if err != nil {
		return false
	}
	return slices.ContainsFunc(source.Documents(), func(d entry.Attachment) bool { return marked(s, op, source, d) })
}
