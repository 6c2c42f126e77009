package records

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// These functions count a stage.Cost, for a replay that has an allowance. They pass over expired
// tombstones, since whether a record has those depends on its shard.

// A bulk describes the live pieces of a record. Each has its own copy of the fields.
type bulk struct{ pieces, bytes, largest int64 }

func bulkOf(name *entry.Name, value rules.Record) (b bulk) {
	for p := range value.Pieces(*name) {
		if size := int64(len(p.Cell)); p.Cell.Live() {
			b = bulk{b.pieces + 1, b.bytes + size, max(b.largest, size)}
		}
	}
	return b
}

// copies is the bytes that the record has for being in pieces.
func (b bulk) copies() int64 { return b.bytes - b.largest }

// growth is the memory that it takes to give a record another value, beyond one copy of its fields.
func growth(name *entry.Name, packed, value rules.Record) int64 {
	const timesHeld = 2 // in the shard, and in the state
	return timesHeld * max(0, bulkOf(name, value).copies()-bulkOf(name, packed).copies())
}

// mostAdded bounds what the change in hand can add to a record that was read for it.
func (s *Shard) mostAdded(op *entry.RecordOp, was rules.Record) int64 {
	var runs int64
	s.held = s.upper.Held(op.Holder, op.Addresses, s.held[:0])
	for _, run := range s.held {
		if run.Overlaps(op.Addresses) {
			runs++
		}
	}
	b, fields := bulkOf(&op.Name, was), int64(len(op.Fields))
	return runs*(b.largest+fields) + b.pieces*fields
}

// costOf is for a change that was judged by number, before its value is stored.
func (s *Shard) costOf(name *entry.Name, r *record, is rules.Record, out *rules.Outcome) stage.Cost {
	cost := stage.Cost{Reads: int64(len(s.upper.near)), Bytes: stage.BytesPerRange * int64(len(out.Misses))}
	for range is.Pieces(*name) {
		cost.Reads++
	}
	if len(is) > rules.MaxTable {
		cost.Reads += int64(len(is)) / stage.BytesPerRead
	}
	if out.Effect {
		cost.Bytes += growth(name, s.packedOf(r), is)
	}
	return cost
}

// mayTidy reports whether a full table may bring r up to date. When that happens depends on the shard,
// so under an allowance it drops no live piece: what such a piece costs later depends on the titles then.
func (s *Shard) mayTidy(name *entry.Name, r *record) bool {
	return !s.plan.CostLimit.HasAllowance() || r.isDead(name, s.packedOf(r))
}

// isDead reports whether r has only tombstones.
func (r *record) isDead(name *entry.Name, packed rules.Record) bool {
	return !r.is(whole) && bulkOf(name, packed).pieces == 0
}

// runsIn counts the stretches that ascending ranges make up.
func runsIn(ranges []number.Range) (runs int64) {
	for i := range ranges {
		if i == 0 || !ranges[i-1].Abuts(ranges[i]) {
			runs++
		}
	}
	return runs
}

// TitleStarts lists the first number of each title, in order. Every shard of a replay has the same.
func (s *Shard) TitleStarts() (starts []number.Range) {
	for t := range s.upper.allTitles {
		starts = append(starts, number.Single(t.Range.Family, t.Range.First))
	}
	return starts
}
