package records

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A shard on a worker has no base to lie over. To go on from a state it follows the effects
// that lead to that, and is then given the state's orders, and its share of the records.

// NewHosted is New for a worker. If the plan checks seals, the effects that lead to a state must end with those of AppendHeld.
func NewHosted(plan *stage.Plan, n int) *Shard {
	s := New(plan, n)
	if plan.Seals {
		s.startSealing()
	}
	return s
}

// AppendHeld appends a stage.Held for each holding of a state.
func AppendHeld(effects stage.Effects, from *state.State) stage.Effects {
	var held []byte
	for h := range from.AllHoldings() {
		held = state.AppendHoldingBody(h.Range.Append(held[:0]), h)
		effects = effects.Add(&stage.Effect{Kind: stage.Held, Bytes: held})
	}
	return effects
}

// PutOrdered takes the stamp of the latest order on a subject.
func (s *Shard) PutOrdered(subject rules.Subject, stamp entry.Stamp) { s.upper.orders[subject] = stamp }

// PutSetRow takes a copy of a row of the AS sets.
func (s *Shard) PutSetRow(key, value []byte) { s.sets.PutSetRow(key, value) }

// Sets returns the shard's AS sets, as the state has them after the change at index. It leaves the shard as it is.
func (s *Shard) Sets(index uint64) *state.State {
	s.committing.Lock()
	sets := s.sets.Commit().Begin()
	s.committing.Unlock()
	rules.PruneSets(sets, index)
	return sets.Commit()
}

// PutRecord takes a copy of a record.
func (s *Shard) PutRecord(name entry.Name, value rules.Record) {
	if s.adopt(name, value); s.sealer == nil {
		return
	}
	if period, expires := value.Expiry(name); expires {
		s.sealer.expiring[period] = append(s.sealer.expiring[period], name)
	}
}
