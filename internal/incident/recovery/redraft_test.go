package recovery_test

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// lacking returns a scene whose sources lack a tail or a tile, and a copy that has it.
func lacking(t *testing.T, what string) (s *scene, whole string) {
	s, whole = generateOld(t, history.Standard, 60_000), t.TempDir()
	s.check(archive.Clone(s.history.Copy("mirror0"), whole))
	s.options.Sources.Locations = []string{s.history.Copy("backup0")}
	if what == "a tile" {
		log := must(logstore.OpenCopy(archive.LogDir(whole)))
		hole := merkle.Subtree{Level: segment.TileLevel, N: 100, Hash: must(log.Hash(segment.TileLevel, 100))}
		entries := must(log.Read(0, segment.ChunkSize, new(segment.Buffer)))
		clear(entries[hole.First():hole.End()])
		w := must(segment.NewWriter(archive.LogDir(s.history.Copy("replica0")), 0))
		must(w.Add(0, entries, merkle.Holes{hole}))
		s.check(w.Commit())
		s.options.Sources.Locations = []string{s.history.Copy("replica0")}
	}
	s.startWitnesses()
	s.loseMirrors()
	return s, whole
}

// draftToGiveUp leaves an unsigned record under the ruling or cut on offer, with no trustee at hand.
func (s *scene) draftToGiveUp() []byte {
	refusal, _ := s.refused(findings.MissingEntries)
	if refusal.GiveUp != nil {
		s.options.Ruling = &ruling.Draft{GiveUp: *refusal.GiveUp, ReviveUntried: true}
	} else {
		s.options.CutAt = &refusal.Cuts[0].Tree
	}
	s.options.Signatures.AtHand = nil
	return s.waiting(recovery.RecordFile, 0)
}

func TestAnUnsignedDraftGivesUpNothingThatHasTurnedUp(t *testing.T) {
	for _, what := range []string{"a tail", "a tile"} {
		t.Run(what, func(t *testing.T) {
			s, whole := lacking(t, what)
			trustees := s.options.Signatures.AtHand
			draft := s.draftToGiveUp()
			s.options.Ruling, s.options.CutAt = nil, nil
			if !bytes.Equal(s.waiting(recovery.RecordFile, 0), draft) {
				t.Fatal("the draft changed under the trustees, though nothing has turned up")
			}
			s.options.Signatures.AtHand = trustees
			s.options.Sources.Locations = append(s.options.Sources.Locations, whole)
			if record := s.recover().Record; record.GivesUp() || record.Head != s.Head {
				t.Errorf("it keeps %d of %d entries, and gives up %v and %v", record.Head.Size, s.Head.Size, record.Lost, record.Abandoned)
			}
		})
	}
}

func TestASignedDraftStaysAndWarnsOfWhatHasTurnedUp(t *testing.T) {
	s, whole := lacking(t, "a tile")
	s.signApart(s.draftToGiveUp(), 0)
	s.options.Sources.Locations = append(s.options.Sources.Locations, whole)
	var warned atomic.Bool
	s.onLog(func(line string) { warned.CompareAndSwap(false, strings.Contains(line, "though now a source has")) })
	if s.waiting(recovery.RecordFile, 1); !warned.Load() {
		t.Error("nobody was told")
	}
}
