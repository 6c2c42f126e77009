package records

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A source is a state.RecordSource. The shards have their records by a secret hash, which
// spreads any traffic evenly, and the trie needs them by key. So it sorts references to them.
type source struct {
	*Set
	// value gives what the state is to have of a record, which may be nothing.
	value func(d *reader, r *record, packed rules.Record, name *entry.Name) rules.Record
}

// Sample implements state.RecordSource. The hash makes any stretch of a table a fair one.
func (all source) Sample(every int, visit func(number.Range)) {
	var name entry.Name
	for _, s := range all.shards {
		for i := range len(s.table.records) / every {
			if r := &s.table.records[i]; r.size > 0 && !r.is(inBase) {
				s.nameOf(r, &name)
				visit(name.Range)
			}
		}
	}
	all.base.SampleRecords(every, visit)
}

// EachSetRow implements stage.Lower.
func (all source) EachSetRow(visit func(key, value []byte)) error {
	return all.shards[stage.SetShard].sets.Commit().EachSetRow(visit)
}

// A stretch is some places of a shard's table.
type stretch struct {
	records []record
	// sorted has those that are taken, by interval. Those of the nth are from starts[n] up to starts[n+1].
	sorted, starts []uint32
}

// Divide implements state.RecordSource.
func (all source) Divide(cuts state.Cuts) func(int, func(entry.Name, rules.Record)) error {
	cores := runtime.GOMAXPROCS(0)
	var sorting errgroup.Group
	sorting.SetLimit(cores)
	stretches := make([][]*stretch, len(all.shards))
	for n, s := range all.shards {
		for records := range slices.Chunk(s.table.records, len(s.table.records)/(4*cores/len(all.shards)+1)+1) {
			st := &stretch{records: records}
			stretches[n] = append(stretches[n], st)
			sorting.Go(func() error {
				s.sortByInterval(st, cuts)
				return nil
			})
		}
	}
	_ = sorting.Wait() // none fails
	return func(n int, put func(entry.Name, rules.Record)) error {
		if all.plan.CostLimit.Stopped() { // the replay fails, so what is missing is never seen
			return nil
		}
		in := interval{source: all, put: put}
		var found []*record
		for i, s := range all.shards {
			found = found[:0]
			for _, st := range stretches[i] {
				for _, place := range st.sorted[st.starts[n]:st.starts[n+1]] {
					found = append(found, &st.records[place])
				}
			}
			in.putOwn(s, found)
		}
		return all.base.Skimmer().Interval(cuts, n, in.putFromBase)
	}
}

func (s *Shard) sortByInterval(st *stretch, cuts state.Cuts) {
	intervals, places := make([]uint16, 0, len(st.records)), make([]uint32, 0, len(st.records))
	// The counts are two places on, so that filling sorted leaves each start where it belongs.
	st.starts = make([]uint32, cuts.Intervals()+2)
	var name entry.Name
	for i := range st.records {
		if r := &st.records[i]; r.tag != 0 {
			s.nameOf(r, &name)
			n := cuts.Find(name.Range)
			intervals, places = append(intervals, uint16(n)), append(places, uint32(i))
			st.starts[n+2]++
		}
	}
	for n := 1; n < len(st.starts); n++ {
		st.starts[n] += st.starts[n-1]
	}
	st.sorted = make([]uint32, len(places))
	for i, n := range intervals {
		st.sorted[st.starts[n+1]] = places[i]
		st.starts[n+1]++
	}
}

// An interval is one that a core is reading.
type interval struct {
	source
	put    func(entry.Name, rules.Record)
	reader reader
	name   entry.Name
	// adopted has a bit set for each record that a shard has taken from the base, which spares most searches.
	adopted [1 << 9]uint64
	// loose stands for a record of the base.
	loose record
}

func (in *interval) bitOf(name *entry.Name) (word *uint64, bit uint64) {
	hash := in.plan.Hash(name.Range.First.Hi+name.Range.First.Lo, name.Range.Last.Lo)
	return &in.adopted[hash/64%uint64(len(in.adopted))], 1 << (hash % 64)
}

func (in *interval) putOwn(s *Shard, records []*record) {
	in.reader.shard = s
	for group := range slices.Chunk(records, groupSize) {
		s.warmAll(group)
		for _, r := range group {
			s.nameOf(r, &in.name)
			if r.is(inBase) {
				word, bit := in.bitOf(&in.name)
				*word |= bit
			}
			if r.size > 0 {
				in.putValue(r, s.packedOf(r))
			}
		}
	}
}

// putFromBase reads titles in whichever shard came last. They all have the same when that matters.
func (in *interval) putFromBase(name entry.Name, packed rules.Record) {
	in.name = name
	if word, bit := in.bitOf(&name); *word&bit != 0 {
		if s := in.shards[in.plan.ShardOfRange(name.Range)]; s.seek(s.keyOf(&name)).tag != 0 {
			return
		}
	}
	if t := in.reader.shard.upper.titles.At(in.loose.title); t != nil && !t.Range.Contains(name.Range) { // neighbours mostly share theirs
		in.loose.title = 0
	}
	in.putValue(&in.loose, packed)
}

func (in *interval) putValue(r *record, packed rules.Record) {
	if value := in.value(&in.reader, r, packed, &in.name); len(value) > 0 {
		in.put(in.name, value)
	}
}
