package audit

import (
	"math"
	"runtime"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/spill"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

func TestMoreIrregularChangesTakeNoMoreMemoryToGoThrough(t *testing.T) {
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // the first leaves what the replay put in pools
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	key, block := sig.KeyFromSeed([32]byte{2}), number.Single(number.ASN, number.From64(64500))
	var l testLog
	holder := l.enrol("THIEF", key)
	l.add(&entry.AddNumbers{Range: block}, registrarsKey)
	l.add(&entry.Transfer{From: entry.Pool, To: holder, Range: block}, registrarsKey, key)
	const changes = 20_000
	for range changes {
		l.add(&entry.SetFields{Holder: holder, Fields: entry.Fields{}.With(entry.FieldHandle, "THIEF")}, key)
	}
	result, lapsed := l.replay(t), spill.NewArray[bool](t.TempDir())
	before, seen := live(), 0
	for range findIrregular(result, 0, math.MaxUint64, lapsed, t.TempDir()) {
		seen++
		if seen%(changes/2) == 0 && live()-before > 24*changes {
			t.Errorf("at irregular change %d, %d more bytes are in use", seen, live()-before)
		}
	}
	if seen != changes {
		t.Errorf("%d of %d changes are irregular", seen, changes)
	}
	runtime.KeepAlive(result)
}
