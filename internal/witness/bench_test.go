package witness_test

import (
	"errors"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/internal/witness"
	wt "meridian.example/cadastre/internal/witness/witnesstest"
	"meridian.example/cadastre/trust"
)

// BenchmarkLocate shows a witness, with real signatures and proofs, the
// checkpoints that it would retain of six years. It then narrows down one of
// them over HTTP, 32 ways at a time, as an audit does.
func BenchmarkLocate(b *testing.B) {
	chain, nodes := wt.New(b, tt.Found(b, tt.Founding(1, 1, 0)))
	s, err := witness.OpenSimulated(nodes[0].Dir, tt.Key(nodes[0].Name), chain)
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
	if err := s.Close(); err != nil {
		b.Fatal(err)
	}
	wt.Start(nodes...)
	calls, target := 0, size/3
	for b.Loop() {
		for low, high := uint64(0), uint64(checkpoint.MaxSize); high-low > 1; calls++ {
			checkpoints, err := client.Retained(b.Context(), nodes[0].Cosigner, chain, low, high, 32)
			if err != nil || len(checkpoints) < 3 {
				b.Fatal(checkpoints, err)
			}
			for _, p := range checkpoints {
				if p.Tree.Size <= target {
					low = p.Tree.Size
				} else {
					high = min(high, p.Tree.Size)
				}
			}
		}
	}
	b.ReportMetric(float64(calls)/float64(b.N), "calls")
	b.ReportMetric(float64(size), "checkpoints")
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
