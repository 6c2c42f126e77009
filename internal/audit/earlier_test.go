package audit

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

func TestAnEarlierQuarantineIsNeverRecomputedAcrossANewHole(t *testing.T) {
	list := verdict.List{{Index: 300, Class: verdict.Unauthorized}}
	records := []*trust.Record{
		{Epoch: 1},
		{Epoch: 2, Kind: trust.Recovery, Head: checkpoint.Tree{Size: 1024}, QuarantineRoot: list.Root(), Lost: []trust.Hole{{First: 0, End: 256}}},
		{Epoch: 3, Kind: trust.Upkeep},
	}
	hole := func(n uint64) merkle.Holes { return merkle.Holes{{Level: 8, N: n}} }
	honest, doctored := t.TempDir(), t.TempDir()
	if archive.PutQuarantine(honest, list) != nil || archive.PutQuarantine(doctored, verdict.List{}) != nil {
		t.Fatal("cannot write the lists")
	}

	without := Sources{Locations: []string{doctored}}.findEarlier(records, "")
	if refusal := without.check(hole(0), hole(4)); refusal != nil || without.quarantine != nil {
		t.Errorf("holes that it had, or that came after it: %v", refusal)
	}
	if refusal := without.check(hole(1)); refusal == nil || !strings.Contains(refusal.WayOn, "--certificate") {
		t.Errorf("a new hole before its head: %v", refusal)
	}
	for _, s := range []Sources{{Locations: []string{doctored, honest}}, {Verdicts: []string{archive.QuarantinePath(honest)}}, {Certificates: []*certificate.Certificate{{Quarantine: list}}}} {
		if with := s.findEarlier(records, ""); with.quarantine == nil || with.quarantine.Len() != 1 || with.check(hole(1)) != nil {
			t.Errorf("%+v gives %v", s, with.quarantine)
		}
	}
}

func TestVerdictsWithAnotherRootAreNeverLoaded(t *testing.T) {
	dir := t.TempDir()
	long := verdict.List{{Class: verdict.Voided, Skipped: slices.Repeat([]number.Range{{Family: number.IPv4}}, 1<<20)}}
	if err := archive.PutQuarantine(dir, long); err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	found := Sources{Verdicts: []string{archive.QuarantinePath(dir)}}.findEarlier([]*trust.Record{{Kind: trust.Recovery}}, dir)
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; found.quarantine != nil || used > 4<<20 {
		t.Errorf("a file of 9 MiB took %d bytes, and is taken: %v", used, found.quarantine != nil)
	}
}
