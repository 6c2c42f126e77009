package audit

import (
	"strings"
	"testing"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/merkle"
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
