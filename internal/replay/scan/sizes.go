package scan

import "meridian.example/cadastre/internal/replay/stage"

// sizes are the lengths of a chunk's lists. The next chunk is usually much the same, and
// gets its memory at once: growing by appends would touch five times as much.
type sizes struct {
	ordered, routines, names, documents int
	shards                              []shardSizes
}

type shardSizes struct{ tuples, fields, whole int }

// measure takes those of a whole chunk, unless it is a flood's.
func (z *sizes) measure(c *stage.Chunk) {
	const mostMemory = 24 << 20
	if c.End-c.First < stage.ChunkSize || c.Memory() > mostMemory {
		return
	}
	*z = sizes{
		ordered: len(c.Ordered), routines: len(c.Routines.List), names: len(c.Routines.Names),
		documents: len(c.Documents), shards: z.shards[:0],
	}
	for _, b := range c.Records {
		z.shards = append(z.shards, shardSizes{tuples: len(b.Tuples), fields: len(b.Fields), whole: len(b.Whole)})
	}
}

// reserve gives an empty chunk its memory.
func (z *sizes) reserve(c *stage.Chunk) {
	reserve(&c.Ordered, z.ordered)
	reserve(&c.Routines.List, z.routines)
	reserve(&c.Routines.Names, z.names)
	reserve(&c.Documents, z.documents)
	for i := range c.Records {
		// Before the first measure: most entries are tuples, with about this many bytes of fields.
		const usualFields = 40
		tuples := int(c.End-c.First) * 7 / 8 / len(c.Records)
		shard := shardSizes{tuples: tuples, fields: usualFields * tuples}
		if len(z.shards) == len(c.Records) {
			shard = z.shards[i]
		}
		b := &c.Records[i]
		reserve(&b.Tuples, shard.tuples)
		reserve(&b.Fields, shard.fields)
		reserve(&b.Whole, shard.whole)
	}
}

// reserve also lets go of far more than is expected, such as an import leaves.
func reserve[List ~[]T, T any](empty *List, expected int) {
	const little = 64 << 10
	if cap(*empty) < expected || cap(*empty) > 4*expected+little {
		*empty = make(List, 0, expected+expected/8)
	}
}

// roomFor grows one of so many lists if it has no room for the entry at a place. A chunk of an import has 60 MB of entries, and no
// chunk before it to go by, so the list goes by its own pace. A longer one is a flood's, and gets nothing spare.
func (s *sorter) roomFor(list stage.Entries, place uint16, length, lists int) stage.Entries {
	const head, most, mostTimes = 8, 72 << 20, 16
	need := len(list) + head + length
	if need <= cap(list) || need > most/lists {
		return list
	}
	c := s.chunk
	expected := int(uint64(need) * (c.End - c.First) / (c.Index(place) + 1 - c.First) * 17 / 16)
	return append(make(stage.Entries, 0, min(max(expected, need*5/4), need*mostTimes, most/lists)), list...)
}
