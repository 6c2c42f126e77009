package stage

import (
	"encoding/binary"
	"slices"
	"sort"

	"meridian.example/cadastre/internal/base/codec"
)

// A Gap is the entries from First up to End, which a replay went without.
type Gap struct{ First, End uint64 }

// Gaps are in order, and no two of them touch.
type Gaps []Gap

// GapsIn returns the nil ones among entries, which start at index first.
func GapsIn(entries [][]byte, first uint64) (gaps Gaps) {
	for i := 0; i < len(entries); i++ {
		start := i
		for i < len(entries) && entries[i] == nil {
			i++
		}
		if i > start {
			gaps = append(gaps, Gap{first + uint64(start), first + uint64(i)})
		}
	}
	return gaps
}

// Join adds later ones, and may write to g.
func (g Gaps) Join(later Gaps) Gaps {
	last := len(g) - 1
	if last >= 0 && len(later) > 0 && g[last].End == later[0].First {
		g[last].End, later = later[0].End, later[1:]
	}
	return append(g, later...)
}

// Within returns their parts from index first up to end.
func (g Gaps) Within(first, end uint64) (parts Gaps) {
	i := sort.Search(len(g), func(i int) bool { return g[i].End > first })
	for ; i < len(g) && max(first, g[i].First) < end; i++ {
		parts = append(parts, Gap{max(first, g[i].First), min(end, g[i].End)})
	}
	return parts
}

// Cover reports whether all of gap lies in g.
func (g Gaps) Cover(gap Gap) bool { return slices.Equal(g.Within(gap.First, gap.End), Gaps{gap}) }

// AppendTo encodes g for ReadGaps.
func (g Gaps) AppendTo(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(g)))
	for _, gap := range g {
		b = binary.AppendUvarint(binary.AppendUvarint(b, gap.First), gap.End)
	}
	return b
}

// ReadGaps reads what AppendTo wrote.
func ReadGaps(r *codec.Reader) (gaps Gaps) {
	for range r.Count(2) {
		gaps = append(gaps, Gap{First: r.Uint(), End: r.Uint()})
	}
	return gaps
}
