//go:build unix

package client_test

import (
	"context"
	"flag"
	"math"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

var benchTrust = flag.String("trust", "", "the trust `file` of a running registry from populate, for BenchmarkClientCost")

// BenchmarkClientCost gives the client's own processor time for a lookup, with 512 callers in a closed loop.
func BenchmarkClientCost(b *testing.B) {
	if *benchTrust == "" {
		b.Skip("it needs -trust")
	}
	c := must(client.Open(*benchTrust, client.Options{Dir: b.TempDir()}))
	defer c.Close()
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	must(c.Refresh(ctx))
	used := func() float64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad pointer
		return float64(usage.Utime.Nano() + usage.Stime.Nano())
	}
	before := used()
	b.ReportAllocs()
	b.SetParallelism(max(1, 512/runtime.GOMAXPROCS(0)))
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			const first, count, scatter = 1 << 24, 1 << 22, 2654435761
			rank := uint64(math.Pow(count, rand.Float64()))
			must(c.Lookup(ctx, state.Query{Kind: state.QueryNumbers, Range: number.Single(number.IPv4, number.Number{Lo: first + rank*scatter%count})}))
		}
	})
	b.ReportMetric((used()-before)/1e3/float64(b.N), "cpu-µs/op")
}
