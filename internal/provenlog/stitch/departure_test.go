package stitch

import (
	"slices"
	"testing"
)

// A misfiled source has one tile's stored hash damaged.
type misfiled struct {
	tiled
	tile uint64
}

func (s misfiled) Hash(level int, index uint64) (Hash, bool) {
	if level == tileLevel && index == s.tile {
		return Hash{1}, true
	}
	return s.tiled.Hash(level, index)
}

func TestDamageInTheTileOfARewriteIsNotTakenForIt(t *testing.T) {
	const tile, rewritten = 40 << tileLevel, 40<<tileLevel + 200
	log := makeLog(ChunkSize)
	written := copyOf(log).forge(rewritten, rewritten+30).entries
	damage := func(indexes ...int) tiled {
		damaged := copyOf(written)
		for _, i := range indexes {
			damaged.entries[i] = []byte("damaged")
		}
		return tiled{damaged, written}
	}
	at := func(agreed uint64, exact bool) Departure {
		return Departure{Agreed: agreed, Exact: exact, Rewritten: true}
	}
	for name, c := range map[string]struct {
		source Source
		head   int
		want   Departure
	}{
		"the tile's first entry":     {damage(tile), ChunkSize, at(rewritten, true)},
		"several, up to the rewrite": {damage(tile+3, tile+100, rewritten-1), ChunkSize, at(rewritten, true)},
		"unreadable entries":         {tiled{copyOf(written).lose(tile-500, tile+50), written}, ChunkSize, at(rewritten, true)},
		"the tile's hash":            {misfiled{damage(), tile >> tileLevel}, ChunkSize, at(rewritten, true)},
		"before and after":           {damage(tile+3, rewritten+5), ChunkSize, at(tile+3, false)},
		"the head ends in the tile":  {damage(tile + 3), rewritten, Departure{Agreed: rewritten, Exact: true}},
	} {
		got := prove(t, log[:c.head], c.source, copyOf(log)).Departure(0)
		if got.Agreed != c.want.Agreed || got.Exact != c.want.Exact || got.Rewritten != c.want.Rewritten {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
		if !slices.Equal(got.Damaged, []Span{{0, uint64(c.head)}}) {
			t.Errorf("%s: the damage is reported in %v", name, got.Damaged)
		}
	}
}
