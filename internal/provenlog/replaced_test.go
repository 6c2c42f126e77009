package provenlog

import (
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

func TestAnOwnSegmentThatIsReplacedDuringAReadingIsNotFetchedAgain(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	m, own := newMirrors(t, 2*stitch.ChunkSize+10), Sources{OwnCopy: filepath.Join(t.TempDir(), "copy")}
	l := m.open(t, own)
	for _, first := range []uint64{stitch.ChunkSize, 0} { // so the own copy has them in another order
		l.StockUp(t.Context(), first, func() bool { return true })
	}
	stored := l.Stored()
	prove := func(p *segment.Packed, want entry.Hash) bool {
		return l.Fingerprints.Prove(new(segment.Walker), p, want)
	}
	found := stored.Offer(t.Context(), 0, prove)

	file := filepath.Join(archive.LogDir(own.OwnCopy), segment.Name(0))
	must(t, os.Remove(file))
	must(t, durable.Copy(filepath.Join(archive.LogDir(m.archive.Dir), segment.Name(0)), file))
	m.sent.Store(0)
	if !found || !stored.Offer(t.Context(), 1, prove) || m.sent.Load() > 0 {
		t.Errorf("a chunk was not found, or the mirrors sent %d bytes", m.sent.Load())
	}
}
