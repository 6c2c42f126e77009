package records

import "meridian.example/cadastre/internal/replay/stage"

// fetchHomes finds where the search for each tuple's record begins, and reads that place.
func (s *Shard) fetchHomes(group []stage.Tuple, homes *[groupSize]int32) {
	for i := range group {
		homes[i] = int32(s.home(group[i].Name, tagOf(group[i].Shape, group[i].Kind)))
	}
	var sum uint64
	records, last := s.table.records, int32(len(s.table.records)-1)
	for _, home := range homes[:len(group)] {
		sum += records[home].bits + records[min(home+2, last)].bits
	}
	s.warmed += sum
}

// fetch finds the records that exist for a group, and reads each cache line that its
// changes are likely to need. Only in short loops do the misses overlap.
func (s *Shard) fetch(group []stage.Tuple, found *[groupSize]*record) {
	var homes [groupSize]int32
	s.warmed += s.upper.editors.fetch(group)
	s.fetchHomes(group, &homes)
	var distinct [groupSize]*record
	count := 0
	for i := range group {
		t := &group[i]
		if t.Shape == stage.NoShape {
			continue
		}
		if r := s.table.seek(int(homes[i]), t.Name, tagOf(t.Shape, t.Kind)); r.tag != 0 {
			found[i] = r
			if count == 0 || r != distinct[count-1] { // a busy record is in the cache, and all its edits fall to this shard
				distinct[count] = r
				count++
			}
		}
	}
	s.warmValues(distinct[:count])
}

// warmAll reads up to groupSize records, and then all that they point to.
func (s *Shard) warmAll(records []*record) {
	var sum uint64
	for _, r := range records {
		sum += r.bits
	}
	keep(sum)
	s.warmValues(records)
}

// nothing is read in the place of a value or a title that a record lacks.
var nothing struct {
	value [1]byte
	title title
}

// warmValues reads the titles and all lines of the usual values. It first works out where they all are, since a
// processor looks only some hundred instructions ahead. Its reads have no branch on a length, since each that is
// mispredicted would wait for the reads before it.
func (s *Shard) warmValues(records []*record) {
	var values [groupSize][]byte
	var titles [groupSize]*title
	for i, r := range records {
		if values[i] = s.packedOf(r); r.size == 0 {
			values[i] = nothing.value[:]
		}
		if titles[i] = s.upper.titles.At(r.title); r.title == 0 {
			titles[i] = &nothing.title
		}
	}
	var sum byte
	for i, v := range values[:len(records)] {
		sum += v[0] + byte(titles[i].Value.holder)
	}
	for i, v := range values[:len(records)] {
		last := uint(len(v) - 1)
		step := last / 5
		sum += v[step] + v[2*step] + v[3*step] + v[4*step] + v[last] + byte(titles[i].Range.Family)
	}
	keep(uint64(sum))
}

//go:noinline
func keep(uint64) {}
