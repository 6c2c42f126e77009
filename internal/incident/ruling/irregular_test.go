package ruling

import (
	"reflect"
	"runtime"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/incident/findings"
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

func TestAFloodOfIrregularChangesKeepsWhoGainedByTheUnlistedOnes(t *testing.T) {
	key, block := sig.KeyFromSeed([32]byte{2}), number.Single(number.ASN, number.From64(64500))
	var l incidenttest.Log
	seller, thief := l.Enrol("SELLER", key), l.Enrol("THIEF", key)
	l.Add(&entry.AddNumbers{Range: block}, incidenttest.RegistrarsKey)
	l.Add(&entry.Transfer{From: entry.Pool, To: seller, Range: block}, incidenttest.RegistrarsKey, key)
	for range 3 {
		l.Add(&entry.SetFields{Holder: thief, Fields: entry.Fields{}.With(entry.FieldHandle, "THIEF")}, key)
	}
	unapproved, _ := l.Add(&entry.Transfer{From: seller, To: thief, Range: block}, key)
	result := l.Replay(t)
	for decision, want := range map[findings.Decision]findings.UnlistedIrregular{"": {First: unapproved - 1, Gainers: []entry.HolderID{thief}}, findings.Keep: {}} {
		f := &findings.Findings{MostListed: 2}
		listIrregular(f, findIrregular(result, 0, spill.NewArray[timing](t.TempDir())), func(irregular) findings.Decision { return decision }, result)
		if len(f.Irregular) != 2 || !reflect.DeepEqual(f.Irregulars.Unlisted, &want) {
			t.Errorf("with the decision %q, %d are listed, and the rest come to %+v", decision, len(f.Irregular), f.Irregulars.Unlisted)
		}
	}
}
