package records

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// A reader works out records' true values. It writes nothing of its shard but the title
// of the record in hand, so several may share one. A value lasts until the next call.
type reader struct {
	shard  *Shard
	editor rules.Editor
	near   []*title
	kept   rules.Record
	live   []liveRun
	moved  []number.Range
	// copied counts the bytes that it has kept, so that a test can bound them.
	copied int
}

// keep copies a result of the editor, which may not be given its own results.
func (d *reader) keep(value rules.Record) rules.Record {
	d.kept = append(d.kept[:0], value...)
	d.copied += len(value)
	return d.kept
}

// current is r's stored value, less what transfers have dropped of it at some addresses. It leaves their titles in d.near.
func (d *reader) current(r *record, value rules.Record, name *entry.Name, addresses *number.Range) rules.Record {
	s := d.shard
	d.near = s.upper.locate(d.near[:0], r, &name.Range, addresses)
	live := d.liveRuns(r, name, value)
	// Each drop copies the record, so all that it has not had yet are made as one.
	d.moved = d.moved[:0]
	var latest uint64
	for _, t := range d.near {
		// Both lists ascend.
		for len(live) > 0 && live[0].Last.Less(t.Range.First) {
			live = live[1:]
		}
		dropped := t.Value.dropped[name.Kind]
		for _, run := range live {
			part, overlaps := run.Intersect(t.Range)
			if !overlaps {
				break
			}
			if run.written < dropped {
				d.moved, latest = append(d.moved, part), max(latest, dropped)
			}
		}
	}
	// Each stretch that is dropped may cut a piece in two.
	if len(d.moved) == 0 || !s.plan.CostLimit.AllowsCuts(runsIn(d.moved), bulkOf(name, value).largest) {
		return value
	}
	return d.keep(d.editor.Drop(*name, value, d.moved, latest))
}

// A liveRun is a live piece of a record, with the index of its last write.
type liveRun struct {
	number.Range
	written uint64
}

// liveRuns lists the live pieces of r, whose value is given.
func (d *reader) liveRuns(r *record, name *entry.Name, value rules.Record) []liveRun {
	d.live = d.live[:0]
	if r.is(whole) {
		d.live = append(d.live, liveRun{name.Range, r.last()})
		return d.live
	}
	for p := range value.Pieces(*name) {
		if p.Cell.Live() {
			d.live = append(d.live, liveRun{p.Range, p.Cell.Open().Last.Index})
		}
	}
	return d.live
}

// final is r's value as the state has it after the change at index.
func (d *reader) final(r *record, packed rules.Record, name *entry.Name, index uint64) rules.Record {
	if u := &d.shard.upper; u.isQuick(r) {
		d.near = append(d.near[:0], u.titles.At(r.title))
		return packed
	}
	var value rules.Record
	if d.shard.plan.CostLimit.HasAllowance() && len(packed) > 0 && r.isDead(name, packed) {
		// Its titles are not read, and so not counted: in another shard it would be gone by now.
		value, d.near = packed, d.near[:0]
	} else {
		value = d.current(r, packed, name, &name.Range)
	}
	if period, ok := value.Expiry(*name); ok && period <= rules.Period(index) {
		return d.editor.Prune(*name, value, index)
	}
	return value
}

// charged is final for a record that goes into a state, and spends what that costs. It
// gives nothing once the cost limit has stopped, since the cuts that were put off can fill any memory.
func (d *reader) charged(r *record, packed rules.Record, name *entry.Name, index uint64) rules.Record {
	costLimit := d.shard.plan.CostLimit
	if costLimit.Stopped() {
		return nil
	}
	value := d.final(r, packed, name, index)
	if costLimit.HasAllowance() {
		costLimit.Spend(stage.Cost{Reads: int64(len(d.near)), Bytes: growth(name, packed, value)})
	}
	return value
}
