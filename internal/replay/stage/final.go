package stage

import (
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trie"
)

// Lower is the layers of a state that the shards keep: the records and the AS sets.
type Lower interface {
	state.RecordSource
	// EachSetRow is as in a state.State.
	EachSetRow(visit func(key, value []byte)) error
}

// A Final is what shards on other machines end with. It is a Lower, and
// keeps in memory only where each few records are stored.
type Final struct {
	// TitleStarts is as in records.Shard, if the replay has an allowance.
	TitleStarts []number.Range

	storage trie.Storage

	mu     sync.Mutex
	blocks []finalBlock
	orders map[rules.Subject]entry.Stamp

	// setRows has the key and the value of each row of the AS sets.
	setRows [][2][]byte
	// unstored has the last blocks, from the one at firstUnstored on.
	unstored      []byte
	firstUnstored int
}

// A finalBlock is some records, whose covering prefixes are from first to last. If records come
// in the order of their keys, few intervals have to read any one block.
type finalBlock struct {
	first, last number.Range
	offset      int64
	size, count int
	checksum    uint32
}

const blockRecords = 64

// NewFinal returns an empty one.
func NewFinal(storage trie.Storage) *Final {
	return &Final{storage: storage, orders: map[rules.Subject]entry.Stamp{}}
}

// NewPart returns another, for one goroutine to fill. It counts for nothing until f absorbs it.
func (f *Final) NewPart() *Final { return NewFinal(f.storage) }

// Absorb takes over a part that is flushed. Any number of goroutines may call it.
func (f *Final) Absorb(part *Final) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.blocks = append(f.blocks, part.blocks...)
	f.TitleStarts = append(f.TitleStarts, part.TitleStarts...)
	f.setRows = append(f.setRows, part.setRows...)
	part.EachOrder(f.PutOrdered)
}

// PutOrdered adds the stamp of the latest order on a record that some shard knows of.
func (f *Final) PutOrdered(s rules.Subject, stamp entry.Stamp) { f.orders[s] = f.orders[s].Max(stamp) }

// EachOrder visits those.
func (f *Final) EachOrder(visit func(rules.Subject, entry.Stamp)) {
	for subject, stamp := range f.orders {
		visit(subject, stamp)
	}
}

// PutSetRow adds a copy of a row of the AS sets.
func (f *Final) PutSetRow(key, value []byte) {
	f.setRows = append(f.setRows, [2][]byte{slices.Clone(key), slices.Clone(value)})
}

// EachSetRow visits those. It never fails.
func (f *Final) EachSetRow(visit func(key, value []byte)) error {
	for _, row := range f.setRows {
		visit(row[0], row[1])
	}
	return nil
}

// PutRecord adds a copy of a record.
func (f *Final) PutRecord(name entry.Name, value rules.Record) {
	prefix := rules.CoveringPrefix(name.Range)
	if len(f.blocks) == f.firstUnstored || f.blocks[len(f.blocks)-1].count == blockRecords {
		f.blocks = append(f.blocks, finalBlock{first: prefix, last: prefix, offset: int64(len(f.unstored))})
	}
	f.unstored = codec.AppendBytes(name.Append(f.unstored), value)
	b := &f.blocks[len(f.blocks)-1]
	b.size, b.count = len(f.unstored)-int(b.offset), b.count+1
	if prefix.Compare(b.last) >= 0 {
		b.last = prefix
	} else if prefix.Compare(b.first) < 0 {
		b.first = prefix
	}
}

// Flush stores the records that were put since the last time.
func (f *Final) Flush() error {
	offset, err := f.storage.Append(f.unstored)
	for i := f.firstUnstored; i < len(f.blocks); i++ {
		b := &f.blocks[i]
		b.checksum = crc32.ChecksumIEEE(f.unstored[b.offset:][:b.size])
		b.offset += offset
	}
	f.unstored, f.firstUnstored = f.unstored[:0], len(f.blocks)
	return err
}

// Sample implements state.RecordSource.
func (f *Final) Sample(every int, visit func(number.Range)) {
	for i := 0; i < len(f.blocks); i += max(1, every/blockRecords) {
		visit(f.blocks[i].first)
	}
}

// Divide implements state.RecordSource.
func (f *Final) Divide(cuts state.Cuts) func(int, func(entry.Name, rules.Record)) error {
	type reading struct {
		*finalBlock
		whole bool
	}
	readings := make([][]reading, cuts.Intervals())
	for i := range f.blocks {
		first, last := cuts.Find(f.blocks[i].first), cuts.Find(f.blocks[i].last)
		for n := first; n <= last; n++ {
			readings[n] = append(readings[n], reading{&f.blocks[i], first == last})
		}
	}
	return func(n int, put func(entry.Name, rules.Record)) error {
		var b []byte
		for _, r := range readings[n] {
			b = slices.Grow(b[:0], r.size)[:r.size]
			if _, err := f.storage.ReadAt(b, r.offset); err != nil {
				return err
			}
			if crc32.ChecksumIEEE(b) != r.checksum {
				return fmt.Errorf("%w: the disk has changed records that a worker sent", trie.ErrStorage)
			}
			for name, value := range named(b).all {
				if r.whole || cuts.Find(name.Range) == n {
					put(name, value)
				}
			}
		}
		return nil
	}
}

// named is a list of names, each with some bytes after their length.
type named []byte

func (list named) all(yield func(entry.Name, []byte) bool) {
	var name entry.Name
	for at := 0; at < len(list); {
		name.Kind = entry.Kind(list[at])
		start, end := codec.BytesAt(list, at+1+number.DecodeInto(&name.Range, list[at+1:]))
		if at = end; !yield(name, list[start:end]) {
			return
		}
	}
}
