package exporter

import (
	"runtime"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
)

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // for pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// It is not parallel, since it measures the heap.
func TestMoreUndoneChangesTakeNoMoreMemoryToExport(t *testing.T) {
	testenv.Slow(t)
	const forgeries, size = 4500, 8000
	held := func(count int) int {
		r := newRegistry(t, samples...)
		op := write(entry.CodeEditRecord, r.alice, entry.KindAssignment, "10.0.1.0-10.0.1.99", map[string]string{"descr": strings.Repeat("x", size)})
		var flood [][]byte
		for seq := range uint64(count) {
			flood = append(flood, (&entry.Change{Context: r.txn.Meta().Context, Stamp: entry.Stamp{Seq: seq}, Op: op}).Bytes())
		}
		r.seal(flood...)
		r.forge(op, []string{"alice"}, "thief")
		since := r.number()
		r.recover(rules.Ruling{})
		past, _, err := r.open().Export(t.Context(), since)
		r.check(err)
		with := liveHeap()
		runtime.KeepAlive(past)
		return with - liveHeap()
	}
	if each := (held(3*forgeries) - held(forgeries)) / (2 * forgeries); each > size/2 {
		t.Errorf("each further undone change of %d bytes keeps %d in memory", size, each)
	}
}
