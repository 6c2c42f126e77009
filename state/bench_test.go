package state

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

var benchRecords = flag.Int("records", 250_000, "the number of records in benchmarks")

// The benchmarks' registry has a holding, with its own record, for every 32
// records, and a holder for every 4 holdings. Records have 5 fields of 30 bytes.
const perHolding = 32

func benchHolder(i int) entry.HolderID {
	return entry.Sum("", binary.AppendUvarint(nil, uint64(i/perHolding/4)))
}

func benchName(i int) entry.Name {
	first := number.From64(uint64(i/perHolding)<<13 | uint64(i%perHolding)<<8)
	if i%perHolding == 0 {
		return entry.Name{Range: number.Prefix(number.IPv4, first, 19)}
	}
	return entry.Name{Kind: entry.KindAssignment, Range: number.Prefix(number.IPv4, first, 24)}
}

func benchState(b testing.TB, records int) *State {
	fields := map[string]string{}
	for _, name := range []string{"netname", "descr", "country", "status", "remarks"} {
		fields[name] = fmt.Sprintf("%030s", name)
	}
	rec, builder := imported(benchName(0), fields), NewBuilder()
	var wg sync.WaitGroup
	for part, parts := 0, runtime.GOMAXPROCS(0); part < parts; part++ {
		wg.Go(func() {
			for i := part * records / parts; i < (part+1)*records/parts; i++ {
				if builder.PutRecord(benchName(i), rec); i%perHolding == 0 {
					builder.PutHolding(rules.Holding{Range: benchName(i).Range, Holder: benchHolder(i)})
				}
				if i%(4*perHolding) == 0 {
					builder.PutHolder(benchHolder(i), rules.Holder{Fields: table(map[string]string{"handle": fmt.Sprint("H", i)})})
					builder.PutContact(benchHolder(i), sig.PublicKey{1}, rules.Contact{Live: true, Roles: entry.AllRoles})
				}
			}
		})
	}
	wg.Wait()
	s, err := builder.Build()
	if err != nil {
		b.Fatal(err)
	}
	return s
}

// reloaded returns s as a replica holds it.
func reloaded(b testing.TB, s *State) *State {
	var buf bytes.Buffer
	err := s.WriteSnapshot(&buf)
	if err == nil {
		s, err = ReadSnapshot(&buf)
	}
	if err != nil {
		b.Fatal(err)
	}
	return s
}

func benchQuery(rng *rand.Rand, records int) Query {
	return Query{Kind: QueryNumbers, Range: number.Single(number.IPv4, number.From64(rng.Uint64N(uint64(records)<<8)))}
}

func BenchmarkState(b *testing.B) {
	var s *State
	n, rng := *benchRecords, rand.New(rand.NewPCG(1, 1))
	state := func(b *testing.B) *State {
		if s == nil {
			s = reloaded(b, benchState(b, n))
		}
		runtime.GC()
		b.ReportAllocs()
		return s
	}
	b.Run("Build", func(b *testing.B) {
		for b.Loop() {
			benchState(b, n)
		}
	})
	b.Run("Collect", func(b *testing.B) {
		for state(b); b.Loop(); {
			runtime.GC()
		}
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		b.ReportMetric(float64(m.HeapInuse>>20), "heap-MiB")
	})
	b.Run("Prove", func(b *testing.B) {
		var proof []byte
		for s := state(b); b.Loop(); {
			proof = s.AppendProof(proof[:0], benchQuery(rng, n))
		}
		b.ReportMetric(float64(len(proof)), "proof-B")
	})
	b.Run("Verify", func(b *testing.B) {
		q := benchQuery(rng, n)
		for proof := state(b).AppendProof(nil, q); b.Loop(); {
			if _, err := Verify(s.Root(), q, proof); err != nil {
				b.Fatal(err)
			}
		}
	})
	for _, batch := range []int{6, 2000} {
		b.Run(fmt.Sprint("EditInBatchesOf", batch), func(b *testing.B) {
			op := &entry.RecordOp{Action: entry.CodeEditRecord, Fields: entry.Fields{}.With("descr", "a value of thirty bytes or so.")}
			act := &rules.Act{Index: 2, Stamp: entry.Stamp{Seen: 2}, Op: op, Signers: []sig.PublicKey{{1}}}
			for x := state(b).Begin(); b.Loop(); {
				i := rng.IntN(n)
				op.Holder, op.Name, op.Addresses = benchHolder(i), benchName(i), benchName(i).Range
				if act.Stamp.Seq++; !rules.Apply(x, act).Effect {
					b.Fatal("the edit was skipped")
				}
				if act.Stamp.Seq%uint64(batch) == 0 {
					x.Root()
				}
			}
		})
	}
	b.Run("WriteSnapshot", func(b *testing.B) {
		for s := state(b); b.Loop(); {
			if err := s.WriteSnapshot(io.Discard); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("ReadSnapshot", func(b *testing.B) {
		var buf bytes.Buffer
		if err := state(b).WriteSnapshot(&buf); err != nil {
			b.Fatal(err)
		}
		for s = nil; b.Loop(); {
			if _, err := ReadSnapshot(bytes.NewReader(buf.Bytes())); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(buf.Len()>>20), "file-MiB")
	})
}
