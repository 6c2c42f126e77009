package history

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/number"
)

func TestAnImportIsShapedLikeTheRegionalRegistries(t *testing.T) {
	const records, holders = 200_000, 1200
	l, words := newRegionalLayout(1, holders, records), newVocabulary(1)
	words.even = true
	byHolder, texts, prefixes := make([]int, holders), map[string]bool{}, 0
	for n, p := range l.places {
		b, name := l.blocks[p.block], l.name(p)
		if !b.Contains(name.Range) {
			t.Fatalf("%s lies outside its holding, %s", name, b.Range)
		}
		if name.Range.Family != number.ASN && strings.Contains(name.Range.String(), "/") {
			prefixes++
		}
		byHolder[b.home]++
		texts[words.text(uint64(n))] = true
	}
	blocks := slices.SortedFunc(slices.Values(l.blocks), func(a, b block) int { return a.Compare(b.Range) })
	sameNeighbour := 0
	for i := 1; i < len(blocks); i++ {
		if blocks[i].home == blocks[i-1].home {
			sameNeighbour++
		}
	}
	for _, row := range []struct {
		what           string
		got, low, high float64
	}{
		{"records", float64(len(l.places)), records, records},
		{"records of the smallest holder", float64(slices.Min(byHolder)), 1, 10},
		{"share of the largest holder", float64(slices.Max(byHolder)) / records, 0.08, 0.08},
		{"share of prefixes", float64(prefixes) / records, 0.05, 0.3},
		{"share of holdings beside one of the same holder", float64(sameNeighbour) / float64(len(blocks)), 0, 0.02},
		{"share of distinct values", float64(len(texts)) / records, 0.99, 1},
	} {
		if row.got < row.low || row.got > row.high {
			t.Errorf("%s: %v, and should be %v to %v", row.what, row.got, row.low, row.high)
		}
	}
}

func TestAnImportHasExactlyItsRecordsAndHolders(t *testing.T) {
	for _, o := range []Options{{Records: 1, Holders: 1}, {Records: 500, Holders: 3}, {Records: 1500, Holders: 1500}, {Records: 700}, {Holders: 5}} {
		o.Changes = MinChanges
		w := testWorld(t, o)
		if c := takeCensus(newPrepass(w)); c.Records != w.Records || c.Holders != w.Holders {
			t.Errorf("%d records of %d holders were asked for, and there are %d of %d", w.Records, w.Holders, c.Records, c.Holders)
		}
		s := newPrepass(w)
		s.advance(w.end.size)
		if _, err := s.trueState(); err != nil || len(s.memberMoves) != w.Holders {
			t.Errorf("%d of %d holders got their keys: %v", len(s.memberMoves), w.Holders, err)
		}
	}
	for _, o := range []Options{
		{Records: -1}, {Holders: -1}, {Records: 5, Holders: 6}, {Records: maxRecords + 1}, {Records: 1e6, Holders: 1e6},
		{Records: 500, RecordFactor: 2}, {Records: 500, Attack: "imported"},
	} {
		o.Changes = MinChanges
		if _, err := newWorld(o); err == nil {
			t.Errorf("%+v was accepted", o)
		}
	}
}

func TestAWriterOnTheCarriedStateWritesTheSameBytes(t *testing.T) {
	w := testWorld(t, Options{Changes: 9000, Records: 3000, Holders: 120, Attack: StolenKeys, Seed: 2})
	ahead := newPrepass(w)
	writerAt := func(index uint64) *sliceWriter {
		ahead.advance(index)
		s := new(sliceWriter)
		must(t, s.begin(&slice{planner: ahead.clone(), state: ahead.carrier.txn.Commit()}))
		return s
	}
	whole := writerAt(0)
	// The last cut falls inside the intrusion.
	for cuts := []uint64{0, w.end.size / 2, w.end.size - 100, w.end.size}; len(cuts) > 1; cuts = cuts[1:] {
		late := writerAt(cuts[0])
		ahead.advance(cuts[1]) // what the carrier does next must not show in the writer's state
		must(t, whole.fillChunk(cuts[0], cuts[1]))
		must(t, late.fillChunk(cuts[0], cuts[1]))
		if !slices.EqualFunc(whole.entries, late.entries, bytes.Equal) {
			t.Errorf("a sliceWriter that starts at %d writes other entries", cuts[0])
		}
	}
}
