package batch_test

import (
	"fmt"
	"runtime"
	"sync"
	"syscall"
	"testing"

	"meridian.example/cadastre/internal/crypto/batch"
)

const replayBatch = 56000

func processorTime(b *testing.B) int64 {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// onEveryCore reports the processor time for a signature while all cores are busy:
// run with just -cpu 1 for a core alone.
// Each core makes its own check, and warms it up.
func onEveryCore(b *testing.B, s shape, n int, newCheck func() func([]signed)) {
	cores := runtime.GOMAXPROCS(0)
	checks, batches := make([]func([]signed), cores), make([][]signed, cores)
	together := func(f func(core int)) {
		var wg sync.WaitGroup
		for core := range cores {
			wg.Go(func() { f(core) })
		}
		wg.Wait()
	}
	together(func(core int) {
		checks[core] = newCheck()
		batches[core], _ = s.generate(uint64(core), n)
		checks[core](batches[core])
	})
	var spent int64
	for round := 1; b.Loop(); round++ {
		if s.keys == 0 { // short-lived keys must not be found in the cache
			b.StopTimer()
			together(func(core int) { batches[core], _ = s.generate(uint64(round*cores+core), n) })
			b.StartTimer()
		}
		spent -= processorTime(b)
		together(func(core int) { checks[core](batches[core]) })
		spent += processorTime(b)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(spent)/float64(b.N*n*cores), "cpu-ns/sig")
}

func ours() func([]signed) {
	v := batch.New()
	return func(all []signed) { verify(v, all) }
}

func BenchmarkShape(b *testing.B) {
	for _, s := range shapes {
		n := replayBatch
		if s.bad == 1 {
			n /= 20
		}
		b.Run(s.name, func(b *testing.B) { onEveryCore(b, s, n, ours) })
	}
}

func BenchmarkSize(b *testing.B) {
	for _, n := range []int{1, 4, 8, 16, 64, 512, 4000, 14000, 28000, replayBatch, 112000, 224000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) { onEveryCore(b, shapes[0], n, ours) })
	}
}
