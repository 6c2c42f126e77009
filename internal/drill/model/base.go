package model

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"maps"
	"math"
	"slices"
)

// This is docs/spec/bases.md.

// A Base is a description and its three streams.
type Base struct {
	Description         string
	State, Carry, Count []byte
	// Met counts what the carry has, so that a test can tell what it covered.
	Met map[string]int
}

// Base returns that of the first size entries under a registry's records. The two hashes are only copied into the description.
func (l *Log) Base(size uint64, records []Epoch, registry, treeRoot Hash) Base {
	epochs := takenIn(records, size)
	judged := *l
	judged.Newest = l.versionAt(records, size-1)

	var seen []sighting
	s, q := judged.pass(size, epochs, Ruling{}, judged.certified(size, epochs), func(s *State, a Act) { seen = append(seen, s.sight(a)) })
	c := carry{epochs: epochs, verdicts: q, chunks: l.chunks(size, epochs), met: map[string]int{}}
	rows := countRows(s, q, seen, c.chunks)
	b := Base{State: s.trie().pairs(), Carry: c.stream(seen), Count: slices.Concat(rows...), Met: c.met}

	rules := 0
	opened := slices.DeleteFunc(slices.Clone(epochs), func(e Epoch) bool { return e.Index >= size })
	b.Met["a record taken in by its reach"] = len(epochs) - len(opened)
	if len(q) > 0 && q[len(q)-1].Index >= LatestRecovery(opened) {
		rules = judged.Newest
	}
	b.Description = fmt.Sprintf("cadastre base v1\nregistry %v\nepoch %d\ntree %d %s\nrules %d\nstate %v\ncarry %v\ncount %v\n",
		registry, len(epochs), size, base64.StdEncoding.EncodeToString(treeRoot[:]), rules, s.Root(), sum(b.Carry), treeHash(rows))
	b.Description += pieceLines("state", b.State) + pieceLines("carry", b.Carry) + pieceLines("count", b.Count)
	return b
}

func pieceLines(kind string, stream []byte) (lines string) {
	for piece := range slices.Chunk(stream, 4<<20) {
		lines += fmt.Sprintf("piece %s %d %v\n", kind, len(piece), sum(piece))
	}
	return lines
}

// takenIn returns the records up to the last whose head or reach is less than size.
func takenIn(records []Epoch, size uint64) (epochs []Epoch) {
	for i, e := range records {
		if min(e.Index, Reach(records[:i+1])) < size {
			epochs = records[:i+1]
		}
	}
	return epochs
}

// Reach is that of the last of these records.
func Reach(records []Epoch) uint64 {
	e, reach := records[len(records)-1], uint64(math.MaxUint64)
	for _, t := range e.Ruling.Thefts {
		reach = min(reach, t.From)
	}
	for _, v := range e.Ruling.Voids {
		reach = min(reach, v.Index)
	}
	if s := e.Ruling.Irregular; s != nil {
		reach = min(reach, s.First)
	}
	for _, hole := range e.Lost {
		for index := hole.First; index < hole.End; index++ {
			if !givenUp(records[:len(records)-1], index) {
				reach = min(reach, hole.First)
			}
		}
	}
	return reach
}

// chunks returns the holders that each import chunk names, unless it is lost.
func (l *Log) chunks(size uint64, epochs []Epoch) map[uint64][]Hash {
	named := map[uint64][]Hash{}
	for _, p := range l.Entries {
		if p.Index >= size || p.chunk == nil || givenUp(epochs, p.Index) {
			continue
		}
		for _, it := range p.chunk.items {
			if it.what == importHolder || it.what == importHolding {
				named[p.Index] = ascending(append(named[p.Index], it.holder))
			}
		}
	}
	return named
}

// ascending returns the distinct ones, in order.
func ascending[T ~[32]byte](all []T) []T {
	return slices.Compact(slices.SortedFunc(slices.Values(all), func(a, b T) int { return bytes.Compare(a[:], b[:]) }))
}

// named returns the holders for which c counts.
func (c *Change) named() (holders []Hash) {
	switch c.Op {
	case Enrol:
		return []Hash{c.ID}
	case Move:
		return []Hash{c.Holder, c.Buyer}
	case BindKeys:
		for _, seat := range c.Seats {
			holders = append(holders, seat.Holder)
		}
		return ascending(holders)
	}
	return []Hash{c.Holder}
}

func countRows(s *State, q Quarantine, seen []sighting, chunks map[uint64][]Hash) (rows [][]byte) {
	named := slices.Concat(slices.Collect(maps.Values(chunks))...)
	for _, x := range seen {
		named = append(named, x.named()...)
	}
	listed := slices.Collect(maps.Keys(s.Holders))
	for index, holders := range chunks {
		if q.Find(index) == nil {
			listed = append(listed, holders...)
		}
	}
	for _, id := range ascending(listed) {
		rows = append(rows, encode(id, Count(named, func(h Hash) bool { return h == id })))
	}
	return rows
}
