package state

import (
	"encoding/binary"
	"errors"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trie"
)

// A RecordSource has records that a Builder takes an interval of keys at a time, and so never holds together.
type RecordSource interface {
	// Sample visits the numbers of about one in every so many records.
	Sample(every int, visit func(number.Range))
	// Divide returns a function that gives put the records of the nth interval. Many run at once.
	Divide(cuts Cuts) func(n int, put func(entry.Name, rules.Record)) error
}

// Cuts divide the holdings and records into intervals of their keys.
type Cuts struct{ of trie.Cuts }

// Intervals is how many there are, which is less than 65,536.
func (c Cuts) Intervals() int { return c.of.Intervals() }

// Find returns the interval of the records with these numbers.
func (c Cuts) Find(r number.Range) int {
	var key keyBuffer
	return c.of.Find(key.numbers(r))
}

// The cuts come from the very keys that are divided, so no choice of those can crowd an interval.
// One has about 2,000 records, which fit in a core's cache with their nodes.
const (
	sampleEvery   = 128
	samplesEach   = 16
	mostIntervals = 1 << 14
)

func cutsOf(sample []trie.Key) Cuts {
	return Cuts{trie.CutEvery(max(samplesEach, len(sample)/mostIntervals+1), sample)}
}

// buildNumbers builds the holdings and records that were put, with those of a source.
func (b *Builder) buildNumbers(source RecordSource) (trie.Tree, error) {
	if source == nil {
		return b.numbers.Build(merge)
	}
	sample := b.numbers.Sample(sampleEvery)
	source.Sample(sampleEvery, func(r number.Range) { sample = append(sample, new(keyBuffer).numbers(r)) })
	cuts := cutsOf(sample)
	each := source.Divide(cuts)
	return b.numbers.BuildIntervals(cuts.of, func(n int, part *trie.Part) error {
		return each(n, func(name entry.Name, rec rules.Record) {
			var key keyBuffer
			var head [maxItemHead]byte
			part.Add(key.numbers(name.Range), item{name, rec}.appendHead(head[:0]), rec)
			b.noteRecord(name, rec)
		})
	}, merge)
}

// usualPair is about the bytes of a record with its key.
const usualPair = 200

// SampleRecords is RecordSource.Sample. It goes by their bytes, and reads none that is stored.
func (s *State) SampleRecords(every int, visit func(number.Range)) {
	for _, k := range s.tree.Sample(every * usualPair) {
		if k.Bits >= 8 && slices.Contains(number.Families[:], number.Family(k.Bytes[0])) {
			at, _ := block(number.Family(k.Bytes[0]), k)
			visit(at)
		}
	}
}

// AboutRecords estimates how many records there are, and reads none.
func (s *State) AboutRecords() (count int64) {
	const every = 128
	s.SampleRecords(every, func(number.Range) { count += every })
	return count
}

// Touch walks to the records with the covering prefix of r, so that the next reader of a stored state finds that part built.
func (s *State) Touch(r number.Range) {
	var key keyBuffer
	s.reader.Get(key.numbers(r))
}

// A Skimmer reads records as a trie.Skimmer does, for one goroutine. Each lasts until it reads on.
type Skimmer struct{ of *trie.Skimmer }

// Skimmer returns a skimmer of s.
func (s *State) Skimmer() Skimmer { return Skimmer{s.tree.Skimmer()} }

// Another returns a skimmer of the same state, for another goroutine.
func (s Skimmer) Another() Skimmer { return Skimmer{s.of.Another()} }

// Bucket visits the records that have the covering prefix of r, until visit returns false.
func (s Skimmer) Bucket(r number.Range, visit func(entry.Name, rules.Record) bool) error {
	var key keyBuffer
	b, err := s.of.Get(key.numbers(r))
	bucket(b).records(visit)
	return err
}

// Interval visits the records in the nth interval.
func (s Skimmer) Interval(cuts Cuts, n int, visit func(entry.Name, rules.Record)) error {
	return s.buckets(cuts, n, func(b bucket) {
		for name, rec := range b.records {
			visit(name, rec)
		}
	})
}

func (s Skimmer) buckets(cuts Cuts, n int, visit func(bucket)) error {
	in := cuts.of.Interval(n)
	if in.UpTo == nil {
		in.UpTo = &otherKeys // which is before each of those
	}
	return s.of.Each(in, func(_ trie.Key, b []byte) { visit(b) })
}

// Overlapping visits the names of the records that have any of these numbers.
func (s Skimmer) Overlapping(r number.Range, visit func(entry.Name)) error {
	inBucket := func(_ trie.Key, b []byte) {
		for name := range bucket(b).records {
			if name.Range.Overlaps(r) {
				visit(name)
			}
		}
	}
	// A bucket's prefix either has the first number, or begins at one of the others.
	first, last := new(keyBuffer).numbers(number.Single(r.Family, r.First)), new(keyBuffer).numbers(number.Single(r.Family, r.Last))
	return errors.Join(s.of.Path(first, inBucket), s.of.Each(trie.Interval{After: &first, UpTo: &last}, inBucket))
}

// Expiries visits each record that has a tombstone, with the period in which the first of those expires.
func (s Skimmer) Expiries(visit func(period uint64, name entry.Name)) error {
	return s.of.Each(trie.Interval{After: new(new(keyBuffer).space(spaceExpiry))}, func(k trie.Key, _ []byte) {
		if k.Bytes[0] == spaceExpiry && len(k.Bytes) > 9 {
			name, _ := decodeName(k.Bytes[9:])
			visit(binary.BigEndian.Uint64(k.Bytes[1:]), name)
		}
	})
}
