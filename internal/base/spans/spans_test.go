package spans

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/number"
)

func between(family number.Family, first, last uint64) number.Range {
	return number.Range{Family: family, First: number.Number{Lo: first}, Last: number.Number{Lo: last}}
}

func TestFindNeverReturnsASpanThatHasLeftTheMap(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	var m Map[int]
	for step := range 200_000 {
		first := dice.Uint64N(300)
		r := between(number.Families[dice.IntN(len(number.Families))], first, first+dice.Uint64N(3))
		want := slices.Collect(m.Overlapping(r))
		m.Warm([]number.Range{r})
		if got := m.Find(r, nil); !slices.Equal(got, want) {
			t.Fatalf("step %d: Find(%v) is %v, and the tree has %v", step, r, got, want)
		}
		isOneSpan := len(want) == 1 && want[0].Range == r
		switch roll := dice.IntN(8); {
		case roll == 0:
			m.Set(r, step)
		case roll == 1:
			m.Carve(r, nil)
		case roll == 2 && isOneSpan:
			m.Remove(r)
		case roll == 3 && (isOneSpan || len(want) == 0):
			m.Insert(r, step)
		}
	}
	if len(m.remembered) == 0 {
		t.Error("the map stayed too small to remember anything")
	}
}

// BenchmarkWholeHoldings finds whole holdings in each of 16 maps in turn, as the shards of a replay do.
func BenchmarkWholeHoldings(b *testing.B) {
	const holdings, group = 140_000, 32
	holding := func(n uint64) number.Range { return between(number.IPv4, n<<8, n<<8|0xff) }
	maps := make([]Map[[3]uint64], 16)
	for i := range maps {
		for _, n := range rand.Perm(holdings) {
			maps[i].Insert(holding(uint64(n)), [3]uint64{})
		}
		for n := range uint64(holdings) {
			maps[i].Find(holding(n), nil)
		}
	}
	var found []*Span[[3]uint64]
	for _, way := range []string{"tree", "remembered", "warmed"} {
		b.Run(way, func(b *testing.B) {
			var ranges [group]number.Range
			for n := 0; n < b.N; n += group {
				m := &maps[n/group%len(maps)]
				for i := range ranges {
					ranges[i] = holding(rand.Uint64N(holdings))
				}
				if way == "warmed" {
					m.Warm(ranges[:])
				}
				for _, r := range ranges {
					if way == "tree" {
						found = slices.AppendSeq(found[:0], m.Overlapping(r))
					} else {
						found = m.Find(r, found[:0])
					}
				}
			}
		})
	}
}

func TestThePlaceOfASpanIsUsedAgainOnlyWhenItsOwnerAllows(t *testing.T) {
	m := Map[int]{}
	m.KeepsPlaces = true
	set := func(n uint64) ID {
		r := number.Single(number.IPv4, number.From64(n))
		m.Set(r, 1)
		return m.Find(r, nil)[0].ID
	}
	replaced := set(1)
	if set(1) == replaced || set(2) == replaced || m.At(replaced).Range.Family != 0 || m.Retired() != 1 {
		t.Errorf("the place of a span that is gone has %+v, and %d are retired", m.At(replaced), m.Retired())
	}
	if m.Recycle(); set(3) != replaced {
		t.Error("the place is never used again")
	}
}
