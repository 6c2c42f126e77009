package dense

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/packing"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/state"
)

// generated returns the whole chunks of a drill's history, their stored bytes, and the pieces of its state.
func generated(tb testing.TB, changes uint64) (chunks [][][]byte, stored int, pieces [][]byte) {
	dir := history.Dir(tb.TempDir())
	must(history.Generate(tb.Context(), dir, history.Options{Changes: changes, Attack: history.Board, Seed: 9, RecordFactor: 10, Witnesses: 7}, progress.New(io.Discard)))
	log := segment.NewDir(archive.LogDir(dir.Copy("mirror1")))
	roots, held, err := log.Roots(0)
	if err != nil {
		tb.Fatal(err)
	}
	var p segment.Packed
	for n := 0; n < len(held) && held[n]; n++ {
		if err := log.Pack(uint64(n), roots[n], &p); err != nil {
			tb.Fatal(err)
		}
		chunks, stored = append(chunks, must(p.Decode(new(segment.Buffer)))), stored+len(p.Blocks)
	}
	var pairs bytes.Buffer
	if err := must(state.ReadSnapshot(bytes.NewReader(must(os.ReadFile(filepath.Join(string(dir), "expected.state")))))).WritePairs(&pairs); err != nil {
		tb.Fatal(err)
	}
	return chunks, stored + len(p.Words), slices.Collect(slices.Chunk(pairs.Bytes(), bases.MaxPieceBytes))
}

// Input that is no longer understood still comes back, so only its size would tell that a layout had changed.
func TestAHistoryTakesFewerBytesThanItsStoredForm(t *testing.T) {
	chunks, stored, pieces := generated(t, 60_000)
	var ofLog, ofState Survey
	ofLog.AddChunk(0, chunks[0])
	prelude := ofLog.Prelude()
	if sent := len(prelude) + len(must(must(ReadPrelude(prelude)).EncodeChunk(0, chunks[0]))); sent > stored*92/100 {
		t.Errorf("the chunk takes %d bytes, against %d", sent, stored)
	}
	ofState.AddPiece(pieces[0])
	prelude, stored = ofState.Prelude(), len(packing.PackTight(pieces[0]))
	if sent := len(prelude) + len(must(must(ReadPrelude(prelude)).EncodePiece(pieces[0]))); sent > stored*80/100 {
		t.Errorf("the piece takes %d bytes, against %d", sent, stored)
	}
}

// Each step is timed for the whole history. Encoding includes its check.
func BenchmarkAHistory(b *testing.B) {
	chunks, _, pieces := generated(b, 500_000)
	first := func(i int) uint64 { return uint64(i) * segment.ChunkSize }
	b.Run("chunks", func(b *testing.B) {
		benchmark(b, len(chunks),
			func(s *Survey, i int) { s.AddChunk(first(i), chunks[i]) },
			func(p *Prelude, i int) []byte { return must(p.EncodeChunk(first(i), chunks[i])) },
			func(p *Prelude, i int, coded []byte) { must(p.DecodeChunk(first(i), len(chunks[i]), coded)) })
	})
	b.Run("pieces", func(b *testing.B) {
		benchmark(b, len(pieces),
			func(s *Survey, i int) { s.AddPiece(pieces[i]) },
			func(p *Prelude, i int) []byte { return must(p.EncodePiece(pieces[i])) },
			func(p *Prelude, i int, coded []byte) { must(p.DecodePiece(len(pieces[i]), coded)) })
	})
}

func benchmark(b *testing.B, count int, add func(*Survey, int), encode func(*Prelude, int) []byte, decode func(*Prelude, int, []byte)) {
	survey := func() []byte {
		var s Survey
		for i := range count {
			add(&s, i)
		}
		return s.Prelude()
	}
	prelude, coded := survey(), make([][]byte, count)
	p := must(ReadPrelude(prelude))
	encodeAll := func() {
		for i := range coded {
			coded[i] = encode(p, i)
		}
	}
	encodeAll()
	b.Run("survey", func(b *testing.B) {
		for b.Loop() {
			survey()
		}
		b.ReportMetric(float64(len(prelude)), "sent-B")
	})
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			encodeAll()
		}
		b.ReportMetric(float64(len(slices.Concat(coded...))), "sent-B")
	})
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			for i := range coded {
				decode(p, i, coded[i])
			}
		}
	})
}
