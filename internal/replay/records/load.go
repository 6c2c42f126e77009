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

// A loaded record aliases the state or the Snapshot that it is from.
type loaded struct {
	name  entry.Name
	value rules.Record
}

// A Snapshot has the records of a state: for each of a plan's shards, in some parts.
type Snapshot [][][]loaded

// SnapshotOf walks a state. That takes longer than filling a shard, so it is done only once, in parts, on all cores.
func SnapshotOf(plan *stage.Plan, from *state.State) Snapshot {
	const partsEach = 256
	var parts []iter.Seq2[entry.Name, rules.Record]
	for _, family := range number.Families {
		parts = append(parts, from.RecordParts(family, from.Holdings(family.All(), nil), partsEach)...)
	}
	lists := make(Snapshot, plan.Shards)
	for n := range lists {
		lists[n] = make([][]loaded, len(parts))
	}
	var walking errgroup.Group
	walking.SetLimit(runtime.GOMAXPROCS(0))
	for i, part := range parts {
		walking.Go(func() error {
			own := make([][]loaded, plan.Shards)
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
	return lists
}

// Copy is SnapshotOf the state that shards have after the change at index, without building its trie.
func Copy(shards []*Shard, parts int, index uint64) Snapshot {
	const pageSize = 256 << 10
	lists := make(Snapshot, len(shards))
	var copying sync.WaitGroup
	for n, s := range shards {
		lists[n] = make([][]loaded, parts)
		for part := range parts {
			copying.Go(func() {
				list := make([]loaded, 0, s.Len()/parts*9/8)
				var page []byte
				s.Each(part, parts, index, func(name entry.Name, value rules.Record) {
					if cap(page)-len(page) < len(value) {
						page = make([]byte, 0, max(len(value), min(pageSize, 2*cap(page))))
					}
					page = append(page, value...)
					list = append(list, loaded{name, page[len(page)-len(value):]})
				})
				lists[n][part] = list
			})
		}
	}
	copying.Wait()
	return lists
}

// Each gives visit every record, on a goroutine for each shard.
func (lists Snapshot) Each(visit func(entry.Name, rules.Record)) {
	var visiting sync.WaitGroup
	for _, parts := range lists {
		visiting.Go(func() {
			for _, list := range parts {
				for i := range list {
					visit(list[i].name, list[i].value)
				}
			}
		})
	}
	visiting.Wait()
}

// Load returns the shards of a plan that shares records out as the snapshot does. from
// has the upper layers, and effects lead to them.
func (lists Snapshot) Load(plan *stage.Plan, from *state.State, effects stage.Effects) []*Shard {
	shards := make([]*Shard, plan.Shards)
	var filling sync.WaitGroup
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

// load adds records.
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
			// From a state names come in order, so the title is at hand now, and would be a search later.
			s.reader.near = s.upper.locate(s.reader.near[:0], r, &name.Range, &name.Range)
		}
	}
}
