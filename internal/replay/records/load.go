package records

import (
	"iter"
	"maps"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A loaded record aliases the state that it is from.
type loaded struct {
	name  entry.Name
	value rules.Record
}

// Load returns all of a plan's shards, filled from a state, given the effects that lead
// to its upper layers. Walking the state takes longer than filling a shard, so it is
// walked only once, in parts, on all cores.
func Load(plan *stage.Plan, from *state.State, effects stage.Effects) []*Shard {
	const partsEach = 256
	var parts []iter.Seq2[entry.Name, rules.Record]
	for _, family := range number.Families {
		parts = append(parts, from.RecordParts(family, from.Holdings(family.All(), nil), partsEach)...)
	}
	// lists has, for each shard, its records in each part.
	shards, lists := make([]*Shard, plan.Shards), make([][][]loaded, plan.Shards)
	var filling sync.WaitGroup
	for n := range shards {
		lists[n] = make([][]loaded, len(parts))
	}
	var walking errgroup.Group
	walking.SetLimit(runtime.GOMAXPROCS(0))
	for i, part := range parts {
		walking.Go(func() error {
			own := make([][]loaded, len(shards))
			for name, value := range part {
				n := plan.ShardOfRange(name.Range)
				own[n] = append(own[n], loaded{name, value})
			}
			for n := range own {
				lists[n][i] = own[n]
			}
			return nil
		})
	}
	_ = walking.Wait() // no walk fails
	for n := range shards {
		filling.Go(func() {
			s := New(plan, n)
			s.Apply(new(stage.Chunk), new(stage.Batch), effects)
			maps.Insert(s.upper.orders, from.Orders())
			s.load(lists[n])
			shards[n] = s
		})
	}
	filling.Wait()
	return shards
}

// load adds records, which are in the order of their names.
func (s *Shard) load(lists [][]loaded) {
	count := 0
	for _, list := range lists {
		count += len(list)
	}
	s.reserve(count, 0)
	for _, list := range lists {
		for i := range list {
			name := &list[i].name
			k := s.keyOf(name)
			r := s.seek(k)
			s.claim(r, k, name)
			s.store(r, list[i].value)
			// Names come in order, so the title is at hand now, and would be a search later.
			s.reader.near = s.upper.locate(s.reader.near[:0], r, &name.Range, &name.Range)
		}
	}
}
