package records

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// A reader works out records' true values. It writes nothing of its shard but the title
// of the record in hand, so several may share one. A value lasts until the next call.
type reader struct {
	shard  *Shard
	editor rules.Editor
	edits  []rules.Field
	near   []*title
	kept   rules.Record
}

// keep copies a result of the editor, which may not be given its own results.
func (d *reader) keep(value rules.Record) rules.Record {
	d.kept = append(d.kept[:0], value...)
	return d.kept
}

// current is r with its pending edits, less what transfers have dropped of it at some
// addresses. It leaves their titles in d.near.
func (d *reader) current(r *record, name *entry.Name, addresses *number.Range) rules.Record {
	s := d.shard
	value := rules.Record(s.arena.bytes(r.packed, int(r.size)))
	if r.edited != 0 {
		d.edits = s.appendEdits(d.edits[:0], r)
		value = d.keep(d.editor.Redo(value, d.edits, rules.Write{Index: r.last, Signer: r.signer}))
	}
	d.near = s.upper.locate(d.near[:0], r, &name.Range, addresses)
	for _, t := range d.near {
		if dropped := t.Value.dropped[name.Kind]; dropped > 0 && len(value) > 0 && (!r.whole || r.last < dropped) {
			value = d.keep(d.editor.Drop(*name, value, []number.Range{t.Range}, dropped))
		}
	}
	return value
}

// final is r's value as the state has it after the change at index.
func (d *reader) final(r *record, name *entry.Name, index uint64) rules.Record {
	value := d.current(r, name, &name.Range)
	if period, ok := value.Expiry(*name); ok && period <= rules.Period(index) {
		return d.editor.Prune(*name, value, index)
	}
	return value
}
