package verdict

import (
	"encoding/binary"
	"runtime"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestMoreForgeriesTakeNoMoreMemoryAndStillExplain(t *testing.T) {
	testenv.Slow(t)
	t.Setenv("TMPDIR", t.TempDir())
	const forgeries, allowed = 450_000, 8
	idOf := func(n uint64) (id entry.Hash) {
		binary.BigEndian.PutUint64(id[:], n)
		return id
	}
	nameOf := func(n uint64) entry.Name { return entry.Name{Range: number.Single(number.ASN, number.From64(2*n))} }
	missing := func(n uint64, fault rules.Fault) rules.Outcome {
		return rules.Outcome{Misses: []rules.Miss{{Range: nameOf(n).Range, Fault: fault}}}
	}
	// Each gives the nth forgery, and a change that fails for want of it.
	for kind, pair := range map[string]func(n uint64) (entry.Op, Skip){
		"contact": func(n uint64) (entry.Op, Skip) {
			return &entry.AddContact{Contact: entry.Contact{Key: sig.PublicKey(idOf(n))}}, Skip{Op: &entry.SetDetails{Key: sig.PublicKey(idOf(n))}, Outcome: rules.Outcome{Fault: rules.NoContact}}
		},
		"transfer": func(n uint64) (entry.Op, Skip) {
			return &entry.Transfer{To: idOf(1), Range: nameOf(n).Range}, Skip{Op: &entry.AddEvidence{Holder: idOf(1)}, Outcome: missing(n, rules.NotHeld)}
		},
		"record": func(n uint64) (entry.Op, Skip) {
			create := &entry.RecordOp{Action: entry.CodeCreateRecord, Name: nameOf(n), Addresses: nameOf(n).Range}
			return create, Skip{Op: &entry.RecordOp{Action: entry.CodeEditRecord, Name: nameOf(n)}, Outcome: missing(n, rules.NoRecord)}
		},
	} {
		var j Judge
		var half int
		for n := range uint64(forgeries) {
			if n == forgeries/2 {
				half = liveBytes()
			}
			op, _ := pair(n)
			j.Next(&Skip{Index: n, Op: op, Outcome: rules.Outcome{Fault: rules.NoAuthority}}, nil)
		}
		if each := (liveBytes() - half) / (forgeries / 2); each > allowed {
			t.Errorf("each further forged %s keeps %d bytes in memory", kind, each)
		}
		for n := uint64(0); n < forgeries; n += 997 {
			_, later := pair(n)
			later.Index = forgeries + n
			if v := j.Next(&later, nil); len(v.ReliedOn) != 1 || v.ReliedOn[0] != n {
				t.Fatalf("a change that needed forged %s %d relied on %v", kind, n, v.ReliedOn)
			}
		}
	}
}
