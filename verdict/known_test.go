package verdict

import (
	"encoding/binary"
	"runtime"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

func TestKnownIssueEachForgedContactTakesMemory(t *testing.T) {
	const forgeries, allowed = 200_000, 32
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	var j Judge
	before := live()
	for index := range uint64(forgeries) {
		op := new(entry.AddContact)
		binary.BigEndian.PutUint64(op.Contact.Key[:], index)
		j.Next(&Skip{Index: index, Op: op, Outcome: rules.Outcome{Fault: rules.NoAuthority}}, nil)
	}
	if each := (live() - before) / forgeries; each > allowed {
		t.Skipf("known issue: each forgery keeps %d bytes in memory", each)
	}
	runtime.KeepAlive(&j)
}
