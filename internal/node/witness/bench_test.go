package witness_test

import (
	"errors"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/witness"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// BenchmarkSnapshot shows a witness, with real signatures and proofs, the checkpoints that it
// would retain of six years. It then fetches them all over HTTP, as an audit does.
func BenchmarkSnapshot(b *testing.B) {
	chain := tt.Found(b, tt.Founding(1, 1, 0))
	s, err := witness.OpenSimulated(b.TempDir(), tt.Key("witness-0"), chain)
	if err != nil {
		b.Fatal(err)
	}
	log, size, now := tt.NewLog(1<<17, 0), uint64(0), time.Unix(2_000_001_600, 0)
	for age := 6 * 8766 * time.Hour; age > 0; age -= witness.Spacing(age - 1) {
		size++
		if _, err := s.Add(request(chain, log, size-1, size), now.Add(-age)); err != nil {
			b.Fatal(err)
		}
	}
	defer s.Close()
	w := serveStore(b, s)
	for b.Loop() {
		rows, err := client.Rows(b.Context(), w, chain, 0)
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(len(rows)), "rows")
	}
}

// BenchmarkOpenEpoch is one witness's share of a recovery among 1,000: it parses,
// verifies and stores the record.
func BenchmarkOpenEpoch(b *testing.B) {
	chain := tt.Found(b, tt.Founding(1000, 625, 3))
	record := tt.Approve(tt.Recovery(chain.Current(), tt.NewLog(10, 0).Tree(10))).Marshal()
	for b.Loop() {
		s, err := witness.OpenSimulated(b.TempDir(), tt.Key("witness-0"), chain)
		if err != nil {
			b.Fatal(err)
		}
		bundle, err := trust.ParseBundle(record)
		if err := errors.Join(err, s.Learn(bundle), s.Close()); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(record)), "record-bytes")
}
