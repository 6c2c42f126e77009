package ruling

import (
	"runtime"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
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
	var l incidenttest.Log
	holder := l.Enrol("THIEF", key)
	l.Add(&entry.AddNumbers{Range: block}, incidenttest.RegistrarsKey)
	l.Add(&entry.Transfer{From: entry.Pool, To: holder, Range: block}, incidenttest.RegistrarsKey, key)
	const changes = 20_000
	for range changes {
		l.Add(&entry.SetFields{Holder: holder, Fields: entry.Fields{}.With(entry.FieldHandle, "THIEF")}, key)
	}
	result, timings := l.Replay(t), spill.NewArray[timing](t.TempDir())
	before, seen := live(), 0
	for range withUnruled(findIrregular(result, 0, timings), findIrregular(result, 0, timings), result) {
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

func TestAMonitorHearsOfAClaimThatALaterRoundShowsToBeFalse(t *testing.T) {
	key, block := sig.KeyFromSeed([32]byte{2}), number.Single(number.ASN, number.From64(64500))
	var l incidenttest.Log
	holder := l.Enrol("NEWCOMER", key)
	l.Add(&entry.AddNumbers{Range: block}, incidenttest.RegistrarsKey)
	claim, _ := l.Add(&entry.SetFields{Holder: holder, Fields: entry.Fields{}.With("country", "US")}, key)
	draftedBefore := &entry.Change{Stamp: entry.Stamp{Seen: claim}, Op: &entry.Transfer{From: entry.Pool, To: holder, Range: block}}
	draftedBefore.Sign(incidenttest.RegistrarsKey)
	draftedBefore.Sign(key)
	l.Entries = append(l.Entries, draftedBefore.Bytes())
	result := l.Replay(t)
	if c, _ := FirstIrregular(t.Context(), nil, time.Time{}, result, claim+1, t.TempDir()); c == nil || c.Index != claim || c.Irregular != rules.FalseClaim {
		t.Errorf("in the transfer's round it finds %+v", c)
	}
	if c, _ := FirstIrregular(t.Context(), nil, time.Time{}, result, claim+2, t.TempDir()); c != nil {
		t.Errorf("in the next round it finds %+v", c)
	}
}
