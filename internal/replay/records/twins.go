package records

import (
	"bytes"
	"cmp"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// The replays with and without a ruling have one seed, and so keep each record in the same shard. The second can therefore
// begin as a copy of the first, and the two can be compared in the end, with no Merkle trie between.

// eachAdopted is about the bytes that a shard takes for a record.
const eachAdopted = 400

// Fork returns a set for another plan of the same seed, with the records as the state has them after the change at index.
// It counts as one does that has loaded that state. The other arguments are as for NewSet, and so many entries will follow.
// It returns nil if there is no room for both sets.
func (all *Set) Fork(plan *stage.Plan, index, entries uint64, effects stage.Effects, newBuilder func() *state.Builder) (*Set, error) {
	// The new titles know of no transfer, so every cut that was put off must be made now.
	if fits, err := all.adoptMoved(0); !fits {
		return nil, err
	}
	used, spare := all.gauge.read()
	if spare -= used * 3 / 2; all.liesOverBase() {
		spare -= 2 * eachAdopted * min(int64(entries), all.base.AboutRecords())
	}
	if spare < 0 {
		return nil, nil
	}
	fork := newEmptySet(plan, all.base, effects, all.gauge.room, newBuilder)
	var outgrown atomic.Bool
	fork.each(func(s *Shard) {
		if !s.copyFinal(all.shards[s.number], index, spare/int64(len(all.shards))) {
			outgrown.Store(true)
		}
		fork.gauge.add(s.memory())
	})
	if outgrown.Load() {
		return nil, nil
	}
	fork.shards[stage.SetShard].sets = all.finalSets(index).Begin()
	return fork, nil
}

// copyFinal gives an empty shard the final values of another. It gives up, and reports false, once cuts have added so many bytes.
func (s *Shard) copyFinal(from *Shard, index uint64, mostAdded int64) bool {
	s.table = recordTable{slices.Clone(from.table.records), from.table.count}
	s.arena, s.odd, s.oddNumbers = from.arena.clone(), slices.Clone(from.odd), maps.Clone(from.oddNumbers)
	s.ragged = raggedNames{slices.Clone(from.ragged.chains), from.ragged.longest}
	maps.Copy(s.upper.orders, from.upper.orders)
	most, titles := s.arena.memory()+mostAdded, s.titlesCovering(from)
	var name entry.Name
	for i := range s.table.records {
		r, original := &s.table.records[i], &from.table.records[i]
		r.title, r.flags = 0, r.flags&(whole|inBase)
		if r.size == 0 {
			continue
		}
		if !from.upper.isQuick(original) {
			s.nameOf(r, &name)
			if s.store(r, from.reader.final(original, from.packedOf(original), &name, index)); s.arena.memory() > most {
				return false
			}
		}
		if int(original.title) < len(titles) {
			r.title = titles[original.title]
		}
	}
	return true
}

// titlesCovering has, at the ID of each of another shard's titles, that of the one of s which covers it, or else 0.
func (s *Shard) titlesCovering(other *Shard) (ids []spans.ID) {
	for t := range other.upper.allTitles {
		if missing := int(t.ID) + 1 - len(ids); missing > 0 {
			ids = append(ids, make([]spans.ID, missing)...)
		}
		ids[t.ID] = idOf(s.upper.covering(&t.Range, nil))
	}
	return ids
}

func (u *upper) allTitles(yield func(*title) bool) {
	for _, family := range number.Families {
		for t := range u.titles.Overlapping(family.All()) {
			if !yield(t) {
				return
			}
		}
	}
}

// adoptMoved has the shards take from the base every record that a transfer from the entry at since on may have cut.
// It reports whether there was room for them.
func (all *Set) adoptMoved(since uint64) (fits bool, err error) {
	if !all.liesOverBase() {
		return true, nil
	}
	var moved []number.Range
	for t := range all.shards[0].upper.allTitles {
		if t.Value.dropped[entry.KindHolding] >= max(since, 1) {
			moved = number.Extend(moved, t.Range)
		}
	}
	_, spare := all.gauge.read()
	var left atomic.Int64
	left.Store(spare / 2 / eachAdopted) // the other set will take them too
	parts := slices.Collect(slices.Chunk(moved, len(moved)/(4*runtime.GOMAXPROCS(0))+1))
	names := make([][]entry.Name, len(parts))
	var skimming errgroup.Group
	skimming.SetLimit(runtime.GOMAXPROCS(0))
	for n, part := range parts {
		skimming.Go(func() (err error) {
			base := all.base.Skimmer()
			for i := 0; i < len(part) && err == nil && left.Load() >= 0; i++ {
				err = base.Overlapping(part[i], func(name entry.Name) {
					if left.Add(-1) >= 0 {
						names[n] = append(names[n], name)
					}
				})
			}
			return err
		})
	}
	if err := skimming.Wait(); err != nil || left.Load() < 0 {
		return false, err
	}
	err = all.adoptEach(func(s *Shard) {
		for _, part := range names {
			for i := range part {
				if all.plan.ShardOfRange(part[i].Range) == s.number {
					s.find(&part[i])
				}
			}
		}
	})
	return err == nil, err
}

// adoptEach is each for work that takes records from the base.
func (all *Set) adoptEach(do func(*Shard)) (err error) {
	all.each(func(s *Shard) {
		before := s.memory()
		do(s)
		all.gauge.add(s.memory() - before)
	})
	for _, s := range all.shards {
		err = cmp.Or(err, s.baseErr)
	}
	return err
}

// Align reports whether two sets can be compared, which had the same records before the entry at since. Both
// then have in their tables every record that either may have changed. No shard may go on meanwhile.
func Align(a, b *Set, since uint64) (aligned bool, err error) {
	if a.base.Root() != b.base.Root() {
		return false, nil
	}
	if !a.liesOverBase() {
		return true, nil
	}
	for _, all := range [...]*Set{a, b} {
		if fits, err := all.adoptMoved(since); !fits {
			return false, err
		}
	}
	for _, pair := range [...][2]*Set{{a, b}, {b, a}} {
		err = cmp.Or(err, pair[0].adoptEach(func(s *Shard) {
			for _, name := range pair[1].shards[s.number].named {
				s.find(name)
			}
		}))
	}
	return err == nil, err
}

// named yields the records in the table, even if they are empty. A name lasts until the next.
func (s *Shard) named(yield func(*record, *entry.Name) bool) {
	var name entry.Name
	for i := range s.table.records {
		if r := &s.table.records[i]; r.tag != 0 {
			if s.nameOf(r, &name); !yield(r, &name) {
				return
			}
		}
	}
}

// A Side takes what one set has and another has not, from many goroutines. Nothing lasts beyond the call.
type Side interface {
	PutRecord(entry.Name, rules.Record)
	PutSetRow(key, value []byte)
}

// Compare gives each side what its set has otherwise than the other, in the states after the change at index. The sets
// must be aligned. It spends what a state of their tables' records costs, and leaves out some once a cost limit has stopped.
func Compare(a, b *Set, index uint64, onlyA, onlyB Side) {
	var sets sync.WaitGroup
	defer sets.Wait()
	sets.Go(func() {
		rowsOfA, rowsOfB := a.finalSets(index), b.finalSets(index)
		state.WriteDifference(rowsOfB, rowsOfA, state.SetRows(onlyA.PutSetRow))
		state.WriteDifference(rowsOfA, rowsOfB, state.SetRows(onlyB.PutSetRow))
	})
	a.each(func(s *Shard) {
		other := b.shards[s.number]
		for r, name := range s.named {
			own, others := s.finalOf(r, name, index), other.finalOf(other.seek(other.keyOf(name)), name, index)
			if !bytes.Equal(own, others) {
				onlyA.PutRecord(*name, own)
				onlyB.PutRecord(*name, others)
			}
		}
		for r, name := range other.named {
			if s.seek(s.keyOf(name)).tag == 0 {
				onlyB.PutRecord(*name, other.finalOf(r, name, index))
			}
		}
	})
}

// finalOf is reader.charged for a record that may be empty, or an empty place.
func (s *Shard) finalOf(r *record, name *entry.Name, index uint64) rules.Record {
	switch {
	case r.size == 0:
		return nil
	case s.upper.isQuick(r): // which costs nothing
		return s.packedOf(r)
	}
	return s.reader.charged(r, s.packedOf(r), name, index)
}
