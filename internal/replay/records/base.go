package records

import (
	"cmp"
	"runtime"
	"sync"
	"unsafe"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A shard takes a record from its base when a change first names it. It takes the whole bucket,
// since whether a record is one too many depends on the others there. From then on the table
// has the last word on each of those, so it keeps their places even once they are empty.

func (s *Shard) rebase(base *state.State) {
	s.table, s.arena, s.base = recordTable{}, arena{}, nil
	s.reserve(0, 0)
	if s.sealer != nil {
		s.sealer.names = noNames()
	}
	if base.Root() != state.Empty().Root() {
		s.base = new(base.Skimmer())
	}
}

// memory is about the bytes that the shard's records take.
func (s *Shard) memory() int64 {
	const eachOdd = 160 // in the list and in the map
	return s.sealer.memory() + s.arena.memory() + s.ragged.memory() + int64(len(s.table.records))*int64(unsafe.Sizeof(record{})) + int64(len(s.odd))*eachOdd
}

// find returns a name's record, or else the empty place where it belongs. It may move the others.
func (s *Shard) find(name *entry.Name) (*record, key) {
	k := s.keyOf(name)
	r := s.seek(k)
	if r.tag != 0 || s.base == nil {
		return r, k
	}
	s.noteBaseErr(s.base.Bucket(name.Range, s.adopt))
	k = s.keyOf(name)
	return s.seek(k), k
}

func (s *Shard) noteBaseErr(err error) { s.baseErr = cmp.Or(s.baseErr, err) }

// adoptBucket sees to it that the table has all the records with a covering prefix. It may move the others.
func (s *Shard) adoptBucket(prefix *number.Range) {
	if s.base == nil {
		return
	}
	for range s.bucket(prefix) {
		return
	}
	s.noteBaseErr(s.base.Bucket(*prefix, s.adopt))
}

// adoptAll has the shards take all the records of the base, which are about so many, and go on without it.
// In each round, every core sorts an interval by shard, and then every shard takes its own.
func (all *Set) adoptAll(expected int) {
	// Each counts its memory anew at the end.
	all.each(func(s *Shard) {
		all.gauge.add(-s.memory())
		s.base = nil
		s.reserve(expected/len(all.shards)*3/4, 0)
	})
	cuts, sorted := all.base.CutEvery(1<<20), make([]sortedInterval, runtime.GOMAXPROCS(0))
	for first := 0; first < cuts.Intervals(); first += len(sorted) {
		round := sorted[:min(len(sorted), cuts.Intervals()-first)]
		var sorting sync.WaitGroup
		for i := range round {
			sorting.Go(func() { round[i].fill(all, cuts, first+i) })
		}
		sorting.Wait()
		all.each(func(s *Shard) {
			for _, in := range round {
				in[s.number].emptyInto(s)
			}
		})
	}
	for _, s := range all.shards {
		all.gauge.add(s.memory())
	}
	all.base = state.Empty()
}

// A sortedInterval has, for each shard, copies of its records in one interval of the base.
type sortedInterval []baseReader

func (in *sortedInterval) fill(all *Set, cuts state.Cuts, n int) {
	if *in == nil {
		*in = make(sortedInterval, len(all.shards))
	}
	err := all.base.Skimmer().Interval(cuts, n, func(name entry.Name, value rules.Record) {
		(*in)[all.plan.ShardOfRange(name.Range)].add(name, value)
	})
	(*in)[0].err = err
}

// adopt adds a record of the base. It reports false if that is there already, and so is all of its bucket.
func (s *Shard) adopt(name entry.Name, value rules.Record) bool {
	s.reserve(1+2*groupSize, 0) // this prunes nothing, and may come amid both a group and an import
	k := s.keyOf(&name)
	r := s.seek(k)
	if r.tag != 0 {
		return false
	}
	s.claim(r, k, &name)
	last, isWhole := value.LastWrite()
	s.place(r, value, last.Index, isWhole)
	if s.base != nil {
		r.flags |= inBase
	}
	s.lastAdopted = s.upper.covering(&name.Range, s.lastAdopted)
	r.title = idOf(s.lastAdopted)
	return true
}
