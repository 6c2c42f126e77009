package sources

import (
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// rewrittenCopy stores a log that leaves r's at one entry, and then alters others under its stored hashes.
func (r *registry) rewrittenCopy(from int, damaged ...int) string {
	log := slices.Clone(r.log)
	for i := from; i < len(log); i++ {
		log[i] = entry.Seal(entry.Hash{1})
	}
	a := must(archive.Open(r.TempDir(), archive.Options{}))
	ok(a.Log.AppendAround(log, nil))
	ok(a.Log.Seal())
	ok(a.Close())
	chunk := log[:segment.ChunkSize]
	tiles := segment.HashTiles(chunk, 0, nil)
	for _, i := range damaged {
		chunk[i] = entry.Seal(entry.Hash{2})
	}
	loseSegment(a.Dir)
	w := must(segment.NewWriter(archive.LogDir(a.Dir), 0))
	must(w.AddHashed(0, chunk, tiles, nil))
	ok(w.Commit())
	return a.Dir
}

func TestDamageJustBeforeARewriteIsNotReportedAsItsStart(t *testing.T) {
	r, whole, _ := long(t)
	const rewritten = 40*segment.TileSize + 200
	found := r.audit(from(whole, r.rewrittenCopy(rewritten, rewritten-100), r.rewrittenCopy(rewritten, rewritten-100, rewritten+1))).Sources
	if s := found[1]; s.Agreed != rewritten || !s.Exact || !s.Rewritten || len(s.Damaged) != 1 {
		t.Errorf("rewritten from entry %d, and damaged before it: %s", rewritten, s.Describe())
	}
	if s := found[2]; s.Agreed > rewritten || s.Exact || !strings.Contains(s.Describe(), "DEPARTS at or after") {
		t.Errorf("rewritten from entry %d, and damaged on both sides of it: %s", rewritten, s.Describe())
	}
}
