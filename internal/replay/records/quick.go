package records

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
)

// mostQuick is the largest value that the short way leaves. No such value is irregular, or costs more than is usual.
const mostQuick = rules.MaxTable

// tryQuick applies a change by the holder of all of a record's numbers, if it succeeds on
// all of those and is regular. It reports whether it did. r is the record, or the place for it.
func (s *Shard) tryQuick(t *stage.Tuple, index uint64, r *record, fields entry.Fields) bool {
	e := s.upper.editors.numbered(t.Word)
	if e == nil || !e.ordinary || t.Age > rules.Window || rules.MayDisplace(t.Kind, fields) {
		return false
	}
	held, id := s.upper.titles.At(r.title), r.title // a title's own ID is in a cache line that was not fetched
	if !s.upper.isQuick(r) {
		held = s.plainTitle(t, r, e)
		id = idOf(held)
	}
	if held == nil || e.holder != held.Value.holder || s.upper.mayNeedMoreKeys(t, e, fields, s.packedOf(r)) {
		return false
	}
	stamp := entry.Stamp{Seen: index - uint64(t.Age), Seq: t.Seq}
	is, ok := s.editor.WriteWhole(s.packedOf(r), t.Action, t.Kind, fields, stamp, rules.Write{Index: index, Signer: e.signer}, &s.upper.meta)
	if !ok || len(is) > mostQuick {
		return false
	}
	if r.tag == 0 {
		s.claim(r, key{t.Name, tagOf(t.Shape, t.Kind)}, &s.op.Name)
		e.title = held
	}
	r.title = id
	if rules.MayEmpty(t.Kind, fields) {
		s.store(r, is)
	} else {
		s.storeKnown(r, is, index, t.Action != entry.CodeDeleteRecord)
	}
	return true
}

// plainTitle returns the one title over a tuple's name, which it leaves in s.op. It returns nil if there
// are more, if a transfer has dropped the record, or if making the record live could crowd its bucket.
func (s *Shard) plainTitle(t *stage.Tuple, r *record, e *editor) *title {
	name := &s.op.Name
	name.Kind = t.Kind
	t.Shape.Restore(t.Name, &name.Range)
	if !r.is(whole) && s.mayBeCrowded(name) {
		return nil
	}
	held := s.upper.titles.At(r.title)
	if held == nil || held.Range.Family == 0 {
		held = s.upper.covering(&name.Range, e.title)
	}
	if held == nil || r.is(whole) && held.Value.dropped[t.Kind] >= r.last() {
		return nil
	}
	return held
}
