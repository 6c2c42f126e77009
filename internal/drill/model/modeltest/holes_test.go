package modeltest

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// lose makes a hole of one tile, and returns a copy that has all the rest.
func (s *site) lose(tile uint64) (string, stitch.Span) {
	log := s.whole()
	s.store(log, true)
	hole := merkle.Subtree{Level: segment.TileLevel, N: tile}
	hole.Hash = segment.HashTiles(log[hole.First():hole.End()], hole.First(), nil)[0]
	for index := hole.First(); index < hole.End(); index++ {
		s.Entries[index], log[index] = nil, nil
	}
	s.logged = slices.DeleteFunc(s.logged, func(index uint64) bool { return s.Entries[index] == nil })
	a := must(archive.Open(s.TempDir(), archive.Options{}))
	s.check(a.Log.AppendAround(log, merkle.Holes{hole}))
	s.check(a.Close())
	return a.Dir, stitch.SpanOf(hole)
}

func TestGivingUpEntriesFreesNothingThatAnEarlierRecoveryQuarantined(t *testing.T) {
	var seen tally
	Seeds(t, 6, func(t *testing.T, seed uint64) {
		s, ledgers := newSite(t, newTangle(seed)), t.TempDir()
		s.grow(60, false)
		// The second tile holds a short stretch of the story, on which the rest hangs.
		s.Size = 2*segment.TileSize - 30
		s.grow(130, false)
		s.log(filler)
		first := audit.Auditor{Setup: audit.Setup{Chain: s.chain, Client: s.client, Sources: s.sources(), Dir: t.TempDir(), Workers: 2}}
		earlier := s.recover(s.options(first, ledgers))
		s.certified = earlier.Quarantine
		s.grow(100, false)
		s.log(filler)
		holed, lost := s.lose(1)

		second := audit.Auditor{Setup: audit.Setup{Chain: s.chain, Client: s.client, Sources: fromDirectories(holed), Dir: t.TempDir(), Workers: 2}}
		o := s.options(second, ledgers)
		o.Ruling.GiveUp.Entries = []stitch.Span{lost}
		_, err := recovery.Run(t.Context(), o)
		if refusal, ok := errors.AsType[*findings.Refusal](err); !ok || refusal.Cause != findings.MissingEntries || !strings.Contains(refusal.WayOn, "--certificate") {
			t.Fatalf("without the earlier quarantine, want a refusal that asks for it, got: %v", err)
		}

		// The way on must work from the refused attempt's directory, and from a new one.
		if seed%2 == 1 {
			o.Dir = t.TempDir()
		}
		if seed%3 == 2 {
			list := t.TempDir()
			s.check(archive.PutQuarantine(list, earlier.Quarantine))
			o.Sources.Locations = append(o.Sources.Locations, list)
		} else {
			o.Sources.Certificates = []*certificate.Certificate{earlier}
		}
		now := quarantineOf(s.recover(o).Quarantine)
		for _, v := range earlier.Quarantine {
			if now.Find(v.Index) == nil {
				t.Errorf("entry %d has left the quarantine", v.Index)
			}
			if s.Entries[v.Index] == nil {
				seen.add(1, "a verdict in the hole")
			}
		}
		seen.add(1, "histories")
		s.certified = nil
		if _, recomputed := s.expected(); recomputed.Root() != now.Root() {
			seen.add(1, "recomputing would differ")
		}
	})
	seen.require(t, "a verdict in the hole", "recomputing would differ")
}
