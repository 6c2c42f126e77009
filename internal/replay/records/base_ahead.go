package records

import (
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A baseReader copies some buckets out of a base.
type baseReader struct {
	records []copiedRecord
	values  []byte
	err     error
}

// A copiedRecord has the values from the end of the last up to its own.
type copiedRecord struct {
	name entry.Name
	end  int
}

func (b *baseReader) read(base state.Skimmer, prefixes []number.Range) {
	for i := 0; i < len(prefixes) && b.err == nil; i++ {
		b.err = base.Bucket(prefixes[i], func(name entry.Name, value rules.Record) bool {
			b.add(name, value)
			return true
		})
	}
}

func (b *baseReader) add(name entry.Name, value rules.Record) {
	b.values = append(b.values, value...)
	b.records = append(b.records, copiedRecord{name, len(b.values)})
}

func (b *baseReader) emptyInto(s *Shard) {
	start := 0
	for _, r := range b.records {
		s.adopt(r.name, b.values[start:r.end])
		start = r.end
	}
	s.noteBaseErr(b.err)
	*b = baseReader{records: b.records[:0], values: b.values[:0]}
}

var spareBaseReaders = sync.Pool{New: func() any { return new(baseReader) }}

// adoptAhead takes from the base all that the tuples with a shape will need. In the order of their keys, the
// searches of the base and the titles stay in the cache, and with several readers a disk's waits overlap.
func (s *Shard) adoptAhead(tuples []stage.Tuple) {
	const mostReaders, fewestEach = 16, 64
	prefixes := s.lacking(tuples)
	var readers []*baseReader
	var reading sync.WaitGroup
	for some := range slices.Chunk(prefixes, max(fewestEach, len(prefixes)/mostReaders+1)) {
		b := spareBaseReaders.Get().(*baseReader)
		readers = append(readers, b)
		reading.Go(func() { b.read(s.base.Another(), some) })
	}
	reading.Wait()
	for _, b := range readers {
		b.emptyInto(s)
		spareBaseReaders.Put(b)
	}
}

// lacking lists, in order, the covering prefixes of the tuples whose records are not in the table.
func (s *Shard) lacking(tuples []stage.Tuple) []number.Range {
	prefixes := s.lacked[:0]
	for group := range slices.Chunk(tuples, groupSize) {
		var homes [groupSize]int32
		s.fetchHomes(group, &homes)
		for i := range group {
			if t := &group[i]; t.Shape != stage.NoShape && s.table.seek(int(homes[i]), t.Name, tagOf(t.Shape, t.Kind)).tag == 0 {
				var name number.Range
				t.Shape.Restore(t.Name, &name)
				prefixes = append(prefixes, rules.CoveringPrefix(name))
			}
		}
	}
	slices.SortFunc(prefixes, number.Range.Compare)
	s.lacked = slices.Compact(prefixes)
	return s.lacked
}
