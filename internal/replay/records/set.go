package records

import (
	"maps"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A Set is all the shards of a replay on one machine. They lie over a base, which is a state that
// has every record that they have not needed yet (base.go). When they outgrow their room, the set
// writes a new base and empties them. Less memory therefore costs only time.
type Set struct {
	plan       *stage.Plan
	shards     []*Shard
	base       *state.State
	newBuilder func() *state.Builder
	gauge      gauge
	// applying is shared by the shards that are at work.
	applying sync.RWMutex
}

// NewSet returns the shards of a plan, which go on from a state. effects lead to its upper layers. They
// keep the live heap within room bytes, as far as they can. newBuilder must return one that stores what it builds.
func NewSet(plan *stage.Plan, from *state.State, effects stage.Effects, room int64, newBuilder func() *state.Builder) *Set {
	all := newEmptySet(plan, from, effects, room, newBuilder)
	all.each(func(s *Shard) { maps.Insert(s.upper.orders, from.Orders()) })
	all.shards[stage.SetShard].sets = from.OnlySets().Begin()
	if plan.Seals {
		all.startSealing()
	}
	return all
}

// newEmptySet is NewSet for shards that take only records from a state.
func newEmptySet(plan *stage.Plan, base *state.State, effects stage.Effects, room int64, newBuilder func() *state.Builder) *Set {
	all := &Set{plan: plan, base: base, newBuilder: newBuilder, gauge: gauge{room: room}}
	for n := range plan.Shards {
		all.shards = append(all.shards, New(plan, n))
	}
	all.each(func(s *Shard) {
		s.Apply(new(stage.Chunk), new(stage.Batch), effects)
		s.rebase(base)
	})
	return all
}

func (all *Set) liesOverBase() bool { return all.shards[0].base != nil }

func (all *Set) each(do func(*Shard)) {
	var doing sync.WaitGroup
	for _, s := range all.shards {
		doing.Go(func() { do(s) })
	}
	doing.Wait()
}

// Expect is told how many entries will follow. To take one record from the base costs as much as
// to take ten in a pass over all of them. So if many will be needed, and all fit, it takes them now.
func (all *Set) Expect(entries uint64) {
	count := all.base.AboutRecords()
	if _, spare := all.gauge.read(); count < 6*int64(entries) && 2*count*eachAdopted < spare {
		all.adoptAll(int(count))
	}
}

// Rebase empties the shards, between two chunks. base must have all of their records.
func (all *Set) Rebase(base *state.State) {
	all.base = base
	used, _ := all.gauge.read()
	all.gauge.add(-used)
	for _, s := range all.shards {
		s.rebase(base)
	}
}

// Shard returns the nth.
func (all *Set) Shard(n int) *Shard { return all.shards[n] }

// Apply is Shard.Apply for the nth. Each may have a goroutine of its own.
func (all *Set) Apply(n int, c *stage.Chunk, effects stage.Effects) ([]stage.Skip, error) {
	s := all.shards[n]
	all.applying.RLock()
	before := s.memory()
	skips := s.Apply(c, &c.Records[n], effects)
	all.gauge.add(s.memory() - before)
	all.applying.RUnlock()
	if _, spare := all.gauge.read(); s.baseErr == nil && spare < 0 {
		return skips, all.makeRoom()
	}
	return skips, s.baseErr
}

// makeRoom moves the records to a new base. It makes no cut that was put off, and prunes nothing.
// So it need not wait until the shards are at one chunk, and it changes no stage.Cost.
func (all *Set) makeRoom() error {
	all.applying.Lock()
	defer all.applying.Unlock()
	if _, spare := all.gauge.read(); spare >= 0 { // another shard was first
		return nil
	}
	base, err := all.newBuilder().BuildWith(all.Uncut())
	if err == nil {
		all.Rebase(base)
	}
	return err
}

// Final has the records as the state does after the change at index. No shard may go on while it is read.
func (all *Set) Final(index uint64) stage.Lower {
	all.shards[stage.SetShard].pruneSets(index)
	return source{all, func(d *reader, r *record, packed rules.Record, name *entry.Name) rules.Record {
		return d.charged(r, packed, name, index)
	}}
}

// finalSets has the rows of AS sets as the state does after the change at index.
func (all *Set) finalSets(index uint64) *state.State {
	s := all.shards[stage.SetShard]
	s.pruneSets(index)
	return s.sets.Commit()
}

// EachOrder is Shard.EachOrder for all of them.
func (all *Set) EachOrder(visit func(rules.Subject, entry.Stamp)) {
	for _, s := range all.shards {
		s.EachOrder(visit)
	}
}
