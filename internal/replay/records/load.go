package records

import (
	"maps"

	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// Load fills an empty shard from a state, given the effects that lead to its upper layers.
func (s *Shard) Load(from *state.State, effects stage.Effects) {
	s.Apply(new(stage.Chunk), new(stage.Batch), effects)
	maps.Insert(s.upper.orders, from.Orders())
	for _, family := range number.Families {
		for name, value := range from.Records(family.All()) {
			if s.plan.ShardOfRange(name.Range) != s.number {
				continue
			}
			s.reserve(1, 0)
			k := s.keyOf(&name)
			r := s.seek(k)
			s.claim(r, k, &name)
			s.store(r, value)
			// Names come in order, so the title is at hand now, and would be a search later.
			s.reader.near = s.upper.locate(s.reader.near[:0], r, &name.Range, &name.Range)
		}
	}
}
