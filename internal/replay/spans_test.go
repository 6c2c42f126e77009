package replay

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestSpansCoverEachEntryOnceAndOnlyTheLastComesEarly(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	inOrder := func(a, b span) int { return cmp.Compare(a.first, b.first) }
	for range 2000 {
		place := func(most uint64) uint64 {
			return random.Uint64N(most)*ChunkSize + random.Uint64N(2)*random.Uint64N(ChunkSize)
		}
		whole := spanCutter{scanLimits: scanLimits{1 + random.IntN(40), 1 + random.IntN(segment.Chunks)}, first: place(40)}
		whole.end = whole.first + place(1<<random.IntN(10))
		var spans []span
		for c := whole; c.first < c.end; {
			spans = append(spans, c.next(random.IntN(8) == 0))
		}
		// A lone scanner that took a later span first would wait for room forever.
		ordered := slices.DeleteFunc(slices.Clone(spans), func(s span) bool { return whole.scanners > 1 && s.end == whole.end })
		if !slices.IsSortedFunc(ordered, inOrder) {
			t.Fatalf("%+v gave its spans out of order: %v", whole, spans)
		}
		slices.SortFunc(spans, inOrder)
		next := whole.first
		for _, s := range spans {
			if s.first != next || s.end <= s.first || s.first/segment.Size != (s.end-1)/segment.Size || s.end-s.first > uint64(whole.longest)*ChunkSize {
				t.Fatalf("%+v gave %v after entry %d", whole, s, next)
			}
			next = s.end
		}
		if next != whole.end {
			t.Fatalf("%+v ended at %d", whole, next)
		}
	}
}
