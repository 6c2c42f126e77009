package stitch

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// alternate returns two copies that are wrong by turns, at random, about once in
// each so many entries. Both are rehashed, so nothing in them says which is right.
func alternate(log [][]byte, each int, seed uint64) []Source {
	copies, random := []*inMemory{copyOf(log), copyOf(log)}, rand.New(rand.NewPCG(seed, 0))
	for first := 0; first+each <= len(log); first += each {
		copies[random.IntN(2)].forge(first + random.IntN(each))
	}
	return []Source{copies[0].rehash(), copies[1].rehash()}
}

func landmarks(log [][]byte, each, end int) (all []Landmark) {
	for size := each; size < end; size += each {
		all = append(all, Landmark{uint64(size), rootOf(log[:size])})
	}
	return all
}

func TestLandmarksSettleMoreDisputesThanAnySearchCould(t *testing.T) {
	for _, test := range []struct{ size, each, landmarks int }{{3000, 25, 110}, {ChunkSize + 9000, 1500, 7001}} {
		log := makeLog(test.size)
		sources := alternate(log, test.each, 1)
		if NewPool(t.Context(), sources...).Prove(uint64(len(log)), rootOf(log), Exhaustive) != nil {
			t.Fatalf("%+v needs no landmarks", test)
		}
		pool := NewPool(t.Context(), sources...)
		pool.Guide(func() []Landmark {
			return slices.Insert(landmarks(log, test.landmarks, len(log)), 2, Landmark{uint64(2*test.landmarks + 9), Hash{1}})
		})
		tree := pool.Prove(uint64(len(log)), rootOf(log), Exhaustive)
		if tree == nil {
			t.Fatalf("%+v: the root was not proven", test)
		}
		if holes := readAllOf(t, tree, log); holes != nil {
			t.Errorf("%+v: %v are missing", test, holes)
		}
	}
}

func TestASearchThatGaveUpSaysSoAndWhere(t *testing.T) {
	log := makeLog(3000)
	size, root := uint64(len(log)), rootOf(log)
	for name, test := range map[string]struct {
		sources []Source
		want    Span
	}{
		"too many disputes after the last landmark": {alternate(log, 25, 1), Span{990, size}},
		"the same wrong entry in every copy":        {[]Source{copyOf(log).forge(2500, 5), copyOf(log).forge(2500, 7)}, Span{}},
		"an entry in no copy":                       {append(alternate(log[:2900], 25, 1), copyOf(log).lose(0, 2950)), Span{}},
	} {
		pool := NewPool(t.Context(), test.sources...)
		pool.Guide(func() []Landmark { return landmarks(log, 110, 1000) })
		tree := pool.Prove(size, root, Exhaustive)
		if got, _ := pool.Undecided(root); tree != nil || got != test.want {
			t.Errorf("%s: undecided about %v, want %v", name, got, test.want)
		}
	}
}

// docs/recovery.md promises this many.
func TestTenDisputesAreAlwaysSettled(t *testing.T) {
	for seed := range uint64(30) {
		log := makeLog(500 + int(seed)*37)
		if holes := readAllOf(t, prove(t, log, alternate(log, len(log)/10, seed)...), log); holes != nil {
			t.Fatalf("seed %d: %v are missing", seed, holes)
		}
	}
}

func TestALongSearchOfTheSameSourcesIsNotMadeAgain(t *testing.T) {
	log := makeLog(3000)
	size, root, sources := uint64(len(log)), rootOf(log), alternate(log, 25, 1)
	for name, landmarksEnd := range map[string]int{"failed": 1000, "succeeded": len(log)} {
		searches, guided := new(Searches), 0
		prove := func(sources ...Source) (isProven bool, crowded Span) {
			pool := NewPool(t.Context(), sources...)
			pool.Searches = searches
			pool.Guide(func() []Landmark {
				guided++
				return landmarks(log, 110, landmarksEnd)
			})
			isProven = pool.Prove(size, root, Exhaustive) != nil
			crowded, _ = pool.Undecided(root)
			return isProven, crowded
		}
		wasProven, wasCrowded := prove(sources...)
		if isProven, crowded := prove(sources...); guided != 1 || isProven != wasProven || isProven != (name == "succeeded") || crowded != wasCrowded {
			t.Errorf("a search that %s was made %d times, and then gave %t and %v", name, guided, isProven, crowded)
		}
		if isProven, _ := prove(sources[0], copyOf(log)); !isProven {
			t.Errorf("a search that %s hid a source that was mended since", name)
		}
		if prove(append(alternate(log, 25, 1), alternate(log, 25, 2)[0])...); guided != 2 {
			t.Errorf("a search that %s was not made again with another source", name)
		}
	}
}
